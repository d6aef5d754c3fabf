package lanternpost

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

// Config is what a source needs to open a conversation.
type Config struct {
	// Wick is the session's configuration. Its Dir holds the whole conversation.
	// Open sets Key, Returning and Handle. Earlier is a conversation's folder too.
	Wick   wick.Config
	Secret Secret
	// Return asks for the conversation that the newsroom already has under the
	// secret, and fails its old session. It matters only if Dir is empty.
	// Without Return, a secret that is taken fails the new session, and the newsroom
	// keeps what that has delivered apart, where no return will find it.
	Return bool
	Events Events
}

// Events are told what has just become durable, in order. Any may be nil. They
// must be quick, must not use the conversation, and may come before Open has
// returned. None is ever repeated, but a crash can come between a write and its
// event: to miss nothing, catch up from [Read] before opening again.
type Events struct {
	// Received: an editor's message is on this disk.
	Received func(Entry)
	// Saved: the newsroom has saved the source's message with this Seq.
	Saved func(seq int)
	// Receipt: the newsroom has given its verdict on a document.
	Receipt func(Entry)
}

// A Conversation is a source's side of the tip line. It is safe for concurrent use.
type Conversation struct {
	cfg      Config
	address  wick.Address
	run      string // tells this Open from earlier ones
	session  atomic.Pointer[wick.Session]
	outdated atomic.Bool
	voiding  atomic.Int32 // calls of Void that have yet to return
	links    wick.Links   // unless cfg has its own
	recent   recent

	life     context.Context // ends at Close
	endLife  context.CancelFunc
	dialled  chan struct{} // closed once Open has its session
	mover    sync.WaitGroup
	move     atomic.Pointer[move] // nil if there has been none
	patience time.Duration        // see firstPatience; it belongs to whoever dials

	mu      sync.Mutex
	feeding feederState
	closed  bool
	feeder  sync.WaitGroup
}

// Open resumes the conversation in cfg.Wick.Dir, at once and even offline. If
// there is none it opens a session, which may end in [wick.ErrRefused], and then
// begins a conversation or returns to one; [Conversation.WaitReady] tells how
// that went. A folder made with another secret gives [wick.ErrWrongKey].
func Open(ctx context.Context, address wick.Address, cfg Config) (*Conversation, error) {
	c := &Conversation{cfg: cfg, address: address, run: rand.Text(), dialled: make(chan struct{}), patience: firstPatience}
	if cfg.Wick.Links == nil {
		c.cfg.Wick.Links = &c.links
	}
	c.life, c.endLife = context.WithCancel(context.Background())
	err := c.dial(ctx)
	close(c.dialled)
	if err != nil {
		c.endLife()
		c.stopFeeder()
		c.links.Close()
		return nil, err
	}
	if err := c.sweepOutbox(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func sessionDir(dir string) string { return filepath.Join(dir, "session") }
func outboxDir(dir string) string  { return filepath.Join(dir, "outbox") }

// Erase destroys the conversation in dir, which must be closed. The newsroom's
// copy stays, and the codename still brings it back.
func Erase(dir string) error {
	// The session goes first: it holds the keys of the documents in the outbox.
	if err := errors.Join(wick.Erase(sessionDir(dir)), EraseOutbox(dir)); err != nil {
		return err
	}
	os.Remove(dir) // unless it holds something that is not ours
	return nil
}

// Read returns the history in a folder. It changes nothing and sends nothing.
func Read(dir string, secret Secret) ([]Entry, error) {
	_, entries, err := read(dir, secret)
	return entries, err
}

func read(dir string, secret Secret) (h head, entries []Entry, err error) {
	records, err := wick.ReadRecords(sessionDir(dir), secret.folderKey())
	if err == nil && records[ledger.Head] != nil {
		err = json.Unmarshal(records[ledger.Head], &h)
	}
	if err != nil {
		return h, nil, err
	}
	// A stream that is not listed would count as saved to its end.
	status := wick.Status{State: wick.Open, Away: true, Streams: []wick.StreamStatus{{ID: h.Chat}}}
	entries, err = history(func(key string) []byte { return records[key] }, status)
	return h, entries, err
}

// Irreplaceable returns the replies in a folder that no later return would bring again: the history is
// withheld, and the newsroom may have heard that they are saved. It changes nothing and sends nothing.
func Irreplaceable(dir string, secret Secret) ([]Entry, Tally, error) {
	h, entries, err := read(dir, secret)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, Tally{}, nil
	}
	if _, withheld := h.Choices[format.NoHistory]; !withheld { // which is noted no sooner than the welcome
		return nil, Tally{}, err
	}
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.Kind != FromEditor }), h.Tally, err
}

// HasOutbox reports whether dir holds a copy of any document.
func HasOutbox(dir string) bool {
	files, _ := os.ReadDir(outboxDir(dir))
	return len(files) > 0
}

// EraseOutbox frees the room of the documents in dir, which must be closed. Any that is resumed does not arrive whole.
func EraseOutbox(dir string) error { return os.RemoveAll(outboxDir(dir)) }

// History returns all the entries, with how far the source's own have got.
func (c *Conversation) History(ctx context.Context) (entries []Entry, err error) {
	err = c.transact(ctx, func(tx *wick.Tx) error {
		entries, err = history(tx.Get, tx.Status())
		return err
	})
	return entries, err
}

func history(get func(key string) []byte, status wick.Status) ([]Entry, error) {
	var h head
	if b := get(ledger.Head); b != nil {
		if err := json.Unmarshal(b, &h); err != nil {
			return nil, err
		}
	}
	entries := make([]Entry, h.Entries)
	for i := range entries {
		if err := json.Unmarshal(get(ledger.Key(i)), &entries[i]); err != nil {
			return nil, err
		}
		h.noteDelivery(&entries[i], status)
	}
	return entries, nil
}

// noteDelivery sets how far e has got.
func (h *head) noteDelivery(e *Entry, status wick.Status) {
	switch e.Kind {
	case FromSource:
		e.Delivery = h.Out.Delivery(status, h.Chat, e.Seq)
	case FromEditor:
		e.Delivery = wick.DeliverySaved
	case Upload:
		h.progress(e, status)
	}
}

// Send puts a message on its way, and returns once it is on this disk. It never
// waits for the network. If id is not empty and was given before, Send returns
// that entry and sends nothing.
func (c *Conversation) Send(ctx context.Context, id string, text []byte) (Entry, error) {
	if err := CheckText(text); err != nil {
		return Entry{}, err
	}
	e := Entry{Kind: FromSource, ID: id, Text: text}
	err := c.update(ctx, func(s *step) error {
		if fresh, err := s.admit(&e); !fresh {
			return err
		}
		if s.Weight[FromSource]+format.Weight(text) > format.MaxChat {
			return ErrFull
		}
		s.append(&e, time.Now())
		return nil
	})
	return e, err
}

func (c *Conversation) update(ctx context.Context, fn func(*step) error) error {
	return c.transact(ctx, func(tx *wick.Tx) error { return c.step(tx, fn) })
}

func (c *Conversation) transact(ctx context.Context, fn func(*wick.Tx) error) error {
	return c.withSession(ctx, func(session *wick.Session) error { return session.Update(ctx, fn) })
}

// WaitReady waits until the newsroom has the conversation, so that editors can
// write to it; after a return, until its history is back. It may give [ErrUnknown].
func (c *Conversation) WaitReady(ctx context.Context) error {
	return c.wait(ctx, (*step).isReady)
}

func (s *step) isReady() (bool, error) {
	if s.Stage == unknown {
		return false, ErrUnknown
	}
	return s.Stage == ready, nil
}

// WaitSent waits until every message is saved by the newsroom, and every document has its receipt.
func (c *Conversation) WaitSent(ctx context.Context) error {
	return c.wait(ctx, func(s *step) (bool, error) {
		return s.Out.Saved == s.Count[FromSource] && len(s.Uploads) == 0, nil
	})
}

func (c *Conversation) wait(ctx context.Context, check func(*step) (bool, error)) error {
	return c.withSession(ctx, func(session *wick.Session) error { return c.waitIn(ctx, session, check) })
}

func (c *Conversation) waitIn(ctx context.Context, session *wick.Session, check func(*step) (bool, error)) error {
	for {
		changed := session.Changed()
		over := session.Err()
		var done bool
		look := func(s *step) (err error) {
			done, err = check(s)
			return err
		}
		err := session.Update(ctx, func(tx *wick.Tx) error { return c.step(tx, look) })
		if err != nil || done {
			return err
		}
		if over != nil {
			return over
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Session returns the session underneath, for its ID, Status, Changed and Err.
// Changed also tells when the history may have changed. A return that is sent to another cell
// gets another session, so after a return call this once WaitReady has returned.
func (c *Conversation) Session() *wick.Session { return c.session.Load() }

// Outdated reports that the newsroom has sent something that only a later release can read. Nothing more is
// shown until the program is upgraded, and nothing is lost. What the source writes still goes.
func (c *Conversation) Outdated() bool { return c.outdated.Load() }

// End waits for all that is under way to arrive, and then ends the session,
// which frees its place at the newsroom. The codename can still return.
func (c *Conversation) End(ctx context.Context) error {
	if err := c.WaitSent(ctx); err != nil {
		return err
	}
	return c.Session().End(ctx)
}

// Close lets go of the conversation exactly as a crash would. Open resumes it.
func (c *Conversation) Close() error {
	c.endLife()
	err := c.Session().Close()
	c.stopFeeder()
	c.mover.Wait()
	c.Session().Close() // a move may have ended with a new one
	c.links.Close()
	return err
}
