package newsroom

import (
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

	head = conversation.Head
)

const (
	// OnlyOpened, as a [Change]'s Read, says that the editor has looked, and could be shown nothing that is new.
	OnlyOpened = filing.OnlyOpened
	// MaxEditors is the most that a conversation can be restricted to.
	MaxEditors = conversation.MaxEditors
)

var (
	// ErrNotFound means that there is no such conversation or document.
	ErrNotFound = conversation.ErrNotFound
	// ErrChanged is the refusal of [Newsroom.Discard] and [Newsroom.DeleteOn], and of a change that names what was [Shown].
	ErrChanged = conversation.ErrChanged
	// ErrIDTaken is a refusal of [Newsroom.Submit].
	ErrIDTaken = conversation.ErrIDTaken
	// ErrManyLabels and ErrShutOut are refusals of [Newsroom.Change].
	ErrManyLabels = conversation.ErrManyLabels
	ErrShutOut    = conversation.ErrShutOut

	errAbsent = conversation.ErrAbsent
	errNotNow = conversation.ErrNotNow
)
