package newsroom

import (
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/conversation"
)

type (
	// A Summary is what an inbox shows of a conversation.
	Summary = filing.Summary
	// A Filing is all that decides which lists a conversation is in.
	Filing = filing.Filing
	// Names is a list of editors or of labels, in a form that can be compared.
	Names = filing.Names
	// A Place is a position in the catalogue, where the latest comes first.
	Place = filing.Place
	// A Version names how a conversation was filed at one time.
	Version = filing.Version
	// A Change is an edit to how a conversation is filed.
	Change = filing.Change
	// Grounds are why an editor chose to delete a conversation: what must still be so of it.
	Grounds = filing.Grounds
	// A Message is what an editor writes.
	Message = filing.Message

	// An Archive is where documents and old entries go: a [Folder], or what [NewBucket] returns.
	Archive = archive.Archive
	// A Folder is an archive in a local directory, for a newsroom of one node.
	Folder = archive.Folder
	// BucketConfig says where an S3-compatible bucket is.
	BucketConfig = archive.BucketConfig
	// A Key seals something in the archive.
	Key = archive.Key

	head = conversation.Head
)

const (
	// OnlyOpened, as a [Change]'s Read, says that the editor has looked, and could be shown nothing that is new.
	OnlyOpened = filing.OnlyOpened
	// MaxEditors is the most that a conversation can be restricted to.
	MaxEditors = filing.MaxEditors
	// MaxName is the most bytes in an id, a label or an editor's name.
	MaxName = filing.MaxName
	// MaxBatch is the most messages in one [Newsroom.Submit].
	MaxBatch = filing.MaxBatch
)

var (
	// ErrNotFound means that there is no such conversation or document.
	ErrNotFound = filing.ErrNotFound
	// ErrChanged is the refusal of [Newsroom.Discard] and [Newsroom.DeleteOn], and of a change that names what was [Shown].
	ErrChanged = filing.ErrChanged
	// ErrIDTaken and ErrLargeBatch are refusals of [Newsroom.Submit].
	ErrIDTaken    = filing.ErrIDTaken
	ErrLargeBatch = filing.ErrLargeBatch
	// ErrManyLabels, ErrManyEditors and ErrShutOut are refusals of [Newsroom.Change].
	ErrManyLabels  = filing.ErrManyLabels
	ErrManyEditors = filing.ErrManyEditors
	ErrShutOut     = filing.ErrShutOut
	// ErrLongName refuses what would not fit a conversation's head.
	ErrLongName = filing.ErrLongName
	// ErrDamaged means that a document was not received whole, or has been altered since.
	ErrDamaged = filing.ErrDamaged

	// ErrArchive means that the archive did not do what it was asked.
	ErrArchive = archive.ErrFailed
	// ErrLost means that the archive works, and that something in it is missing or damaged.
	ErrLost = archive.ErrLost
	// ErrOtherArchive means that the archive is not the one that has the newsroom's documents and history.
	ErrOtherArchive = archive.ErrOtherArchive

	errAbsent = conversation.ErrAbsent
	errNotNow = conversation.ErrNotNow
)

// NewBucket is [archive.NewBucket].
func NewBucket(cfg BucketConfig) (*archive.Bucket, error) { return archive.NewBucket(cfg) }
