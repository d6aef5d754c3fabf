package conversation

import (
	"errors"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
	"example.org/wick/lanternpost/tipline"
)

// Why a session was failed, as editors are told.
const (
	reasonMalformed = "the source broke the protocol or its limits"
	reasonOutdated  = "the source's program is too old"
	reasonReplaced  = "the codename was used somewhere else"
	reasonDeleted   = "the newsroom deleted the conversation"
	reasonAside     = "the conversation was set aside"
	reasonVoid      = "the codename is void"
	reasonLoitered  = "the source never began a conversation"
	reasonBusy      = "the codename has been used too often just now"
	reasonLost      = "part of the conversation is lost at the newsroom"
)

// The errors with which a step turns a request down. The step itself still counts.
var (
	// ErrAbsent means that the box does not have the conversation that was asked for.
	ErrAbsent = errors.New("the box holds no such conversation")
	// ErrNotNow means that the request may succeed once other work is done.
	ErrNotNow = errors.New("the conversation is changing hands: try again")
)

// A Tx is one transaction on a box's records and the streams of its session, as [wick.Tx] is.
// All that a step does is saved together, or none of it.
type Tx interface {
	Get(key string) []byte
	Put(key string, value []byte)
	Delete(key string)
	Keys(prefix string) []string
	KeysAfter(prefix, after string, n int) []string

	Status() wick.Status
	Stream(wick.StreamID) (wick.StreamStatus, bool)
	Peek(wick.StreamID) []byte
	PeekFirst(id wick.StreamID, n int) []byte
	Release(id wick.StreamID, n int) error
	Write(id wick.StreamID, p []byte) (end int64, err error)
	CloseWrite(wick.StreamID) error
	Reset(wick.StreamID) error
	Abort(reason string)
}

// A World is all else that a step knows.
type World struct {
	Box wick.SessionID
	// Session is the one that is attached, or zero.
	Session wick.SessionID
	// Now gives the time for everything that a step stamps.
	Now func() time.Time
	// Guessing, if set, reports that this is only a guess.
	Guessing func() bool
	// Era is the cell's, and is never zero. Restored is when that began, if it is known.
	Era      uint32
	Restored time.Time
	// Stale and Withheld are as in [Restores].
	Stale, Withheld time.Time
	// Sealing, if set, gives the masthead's.
	Sealing func() *tipline.Sealing
	// Keys, if set, is the key list.
	Keys Keys
	// Indexes, if set, saves reading a long conversation's marks.
	Indexes MarkIndexes
}

// Effects are what a step leaves to its caller, once it is saved.
type Effects struct {
	// Received has the source's messages that were filed, and the documents that were given their verdict.
	Received []tipline.Entry
	// Written has the replies that were put on the chat.
	Written []Written
	// The source has saved the replies with numbers from SavedFrom to before SavedTo.
	SavedFrom, SavedTo int
	// Ended says that the session was found to be over.
	Ended bool
	// Detach says that the session is to leave the box, in the same commit.
	Detach bool
	// Fetch asks for the segment that a returning source is to have next, and Move for its documents to go to the archive.
	Fetch, Move bool
	// Download asks for a load of an editor's file, for [Step.Feed].
	Download *Download
	// MarkIndex, if set, is for [World.Indexes]. It is true only once the step is saved.
	MarkIndex *MarkIndex
}

// Written says where on the chat a reply ends.
type Written struct {
	Seq int
	End int64
}

// A Step is the head, open for change within one Tx.
type Step struct {
	Head
	Effects

	tx         Tx
	world      World
	status     wick.Status
	dirty      bool
	open       *Page         // see openPage
	openHasKey bool          // it was in the spool
	fetched    *Page         // a segment that a returning source waits for
	spooled    int64         // bytes of documents that it has turned into records
	moved      []format.Span // see movedSpans
	movedMore  bool          // their record is behind
	lastReply  ReplyKey      // see replyKey
	asker      Asker
}

// Open reads the head, copes with what a restore may have done, and notes what the source has saved. After any
// requests, call [Step.Finish].
func Open(tx Tx, w World) (*Step, error) {
	s := &Step{tx: tx, world: w, status: tx.Status()}
	var err error
	s.Head, err = DecodeHead(tx.Get(HeadKey))
	if err != nil {
		return nil, err
	}
	if s.Stage != Absent && s.Era != w.Era {
		s.enterEra()
	}
	if s.attached() && (s.Stage == Absent || s.Over || s.Session != w.Session) { // wick-convert has ended it
		s.Over = s.Over && s.over()
		s.abort(reasonLost)
		s.Detach = s.Stage == Absent
	}
	if s.Stage == Live {
		s.land()
	}
	return s, nil
}

// Finish does all that can be done: it files what has arrived, writes what there is room for, and saves the head.
func (s *Step) Finish() error {
	if s.Stage == Absent {
		return nil
	}
	if err := s.advance(); errors.Is(err, format.ErrMalformed) {
		s.abort(reasonMalformed)
	} else if err != nil {
		return err
	}
	if s.over() {
		if err := s.end(); err != nil {
			return err
		}
	}
	if s.Stage == Live {
		s.eraseMasks()
	}
	s.saveOpenPage()
	if s.dirty {
		s.tx.Put(HeadKey, s.Encode())
	}
	return nil
}

// Status returns the session's, as the step has left it.
func (s *Step) Status() wick.Status { return s.status }

// Dirty reports that the step has changed the head.
func (s *Step) Dirty() bool { return s.dirty }

func (s *Step) attached() bool { return s.world.Session != wick.SessionID{} }
func (s *Step) over() bool     { return ledger.Over(s.status) }

func (s *Step) advance() error {
	if s.Stage != Live {
		return dropCancelled(s.tx, s.status)
	}
	s.needKey()
	return errors.Join(s.receive(), s.takeUploads(), s.send())
}

// dropCancelled frees what a cancelled upload holds while nothing is being filed. No limit would count it.
func dropCancelled(tx Tx, status wick.Status) error {
	for _, st := range status.Streams {
		if st.Reset && st.Class == wick.Bulk && held(tx, st.ID) > 0 {
			if err := tx.Reset(st.ID); err != nil {
				return err
			}
		}
	}
	return nil
}

// held returns the bytes of a stream that have arrived and are not released.
func held(tx Tx, stream wick.StreamID) int64 {
	st, _ := tx.Stream(stream)
	return st.Received - st.Released
}

func (s *Step) abort(reason string) {
	if !s.over() {
		s.tx.Abort(reason)
		s.status.State = wick.Failed
	}
}

// end settles what a session that is over has left, which may take several steps.
func (s *Step) end() error {
	if !s.Over {
		s.Over = true
		s.Ended = true
		s.Notices = nil
		s.dirty = true
		if s.attached() {
			s.tx.Delete(askKey)
		}
		if s.Stage == Live {
			s.openPage()
		}
	}
	if s.Stage == Claiming { // its source was never welcomed, and so was told of nothing as saved
		s.Stage = Deleting
		s.dirty = true
	}
	s.Detach = s.Detach || s.Stage == Deleting && s.attached()
	return s.closeUploads()
}

// Unsettled reports that the pointer, or a deletion, needs work that no step can do.
func (h *Head) Unsettled() bool {
	return h.Stage == Claiming || h.Stage == Deleting || h.Apart && h.Lookup != tipline.ID{}
}

// Resumed returns the entries that are in the spool, with their Delivery.
func (s *Step) Resumed() (history []tipline.Entry) {
	for position, r := range s.unfolded() {
		history = append(history, s.EntriesOf(position, r)...)
	}
	for i := range history {
		e := &history[i]
		s.NoteDelivery(e, s.status)
		if HasRecord(e.Kind, e.Text) {
			Describe(e, s.tx.Get(DocumentKey(e.Position)))
		}
	}
	return history
}
