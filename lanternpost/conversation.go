package lanternpost

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// Config is what a source needs to open a conversation.
type Config struct {
	// Wick is the configuration of its sessions. Its Dir holds the whole conversation, and its Cell is only for
	// the first. Open sets Key, Returning, CellOrder, Shard, Replace, Reader and Handle.
	Wick   wick.Config
	Secret Secret
	// Return asks for the conversation that the newsroom already has under the secret, and ends its old session.
	// It matters only if Dir is empty. Without it a conversation begins, unless the secret has one.
	Return bool
	// Fresh says that the secret has just been drawn, so a beginning need ask no other cell. Set it for every such secret.
	//
	// Without it a beginning waits until every cell has answered, for as long as one is down. Off because a used secret
	// could then get a second conversation. See journal/used-secrets.md.
	Fresh  bool
	Events Events

	released func() error // gives a [Reader] its connections back
}

// Events are told what has just become durable, in order. Any may be nil. They
// must be quick, must not use the conversation, and may come before Open has
// returned. None is ever repeated, but a crash can come between a write and its
// event: to miss nothing, catch up from [Read] before opening again.
type Events struct {
	// Received: an editor's message is on this disk. If the newsroom seals, it has been verified too.
	Received func(Entry)
	// Saved: the newsroom has saved the source's message with this Seq.
	Saved func(seq int)
	// Receipt: the newsroom has given its verdict on a document.
	Receipt func(Entry)
	// Fetched: all of an editor's file is on this disk, and has the hash that was offered.
	Fetched func(Entry)
}

// A Conversation is a source's side of the tip line. It is safe for concurrent use.
type Conversation struct {
	cfg       Config
	address   wick.Address
	run       string   // tells this Open from earlier ones
	veil      [32]byte // the device's key
	outdated  atomic.Bool
	greeted   atomic.Bool // this Open has written a hello
	links     wick.Links  // unless cfg has its own
	recent    recent
	previewed previewed
	latest    latest
	// lastIDs has, by kind, the last ID that this Open has given out. A folder that kept them could be copied.
	lastIDs [format.Document + 1]atomic.Uint64

	thread    func() *sealing.Thread // has the secret's keys, which only a newsroom that seals has need of
	opening   atomic.Bool            // a batch of entries is being opened
	backlog   atomic.Pointer[backlog]
	resealing atomic.Bool // a document is being sealed again
	awaitList sync.Once
	listless  atomic.Bool // listPatience has run out

	life    context.Context // ends at Close
	endLife context.CancelFunc

	swap     when.RWMutex // held for writing while the session is opened or replaced, and for reading during a step
	session  atomic.Pointer[wick.Session]
	patience time.Duration // see firstPatience; under swap
	move     atomic.Pointer[move]
	stranded atomic.Bool // a return has left a cell that was down
	allowed  atomic.Pointer[allowance]

	mu      sync.Mutex
	feeding feederState
	closed  bool
	workers sync.WaitGroup // the feeder, the opening, the resealing, and the moves
}

// Open resumes the conversation in cfg.Wick.Dir, at once and even offline. If
// there is none it opens a session, which may end in [wick.ErrRefused], and then
// begins a conversation or returns to one; [Conversation.WaitReady] tells how
// that went. A folder made with another secret gives [wick.ErrWrongKey].
// One from an earlier release is converted, and returns by itself.
func Open(ctx context.Context, address wick.Address, cfg Config) (*Conversation, error) {
	c := &Conversation{cfg: cfg, address: address, run: rand.Text(), veil: cfg.Secret.derive("original"), patience: firstPatience}
	c.thread = sync.OnceValue(cfg.Secret.thread)
	for kind := range c.lastIDs {
		c.lastIDs[kind].Store(uint64(format.NewEntryID()))
	}
	if cfg.Wick.Links == nil {
		c.cfg.Wick.Links = &c.links
	}
	c.life, c.endLife = context.WithCancel(context.Background())
	c.swap.Lock()
	err := c.resume(ctx)
	c.swap.Unlock()
	if err == nil {
		err = c.sweepOutbox(ctx)
	}
	if err != nil {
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
	durable.Remove(dir) // unless it holds something that is not ours
	return nil
}

// HasOutbox reports whether dir holds a copy of any document.
func HasOutbox(dir string) bool {
	files, _ := os.ReadDir(outboxDir(dir))
	return len(files) > 0
}

// EraseOutbox frees the room of the documents in dir, which must be closed. Any that is resumed does not arrive whole.
func EraseOutbox(dir string) error { return durable.RemoveAll(outboxDir(dir)) }

// Send puts a message on its way, and returns once it is on this disk. It never
// waits for the network. If id is not empty and was given before, Send returns
// that entry and sends nothing. It takes the place of a missing message with the same words.
func (c *Conversation) Send(ctx context.Context, id string, text []byte) (Entry, error) {
	return c.send(ctx, device.Entry{Label: id}, text)
}

// SendCovering is Send for a message that speaks of the documents before it. It waits
// until the newsroom has begun to take each of those, or until another message is sent.
func (c *Conversation) SendCovering(ctx context.Context, id string, text []byte) (Entry, error) {
	return c.send(ctx, device.Entry{Label: id, Covering: true}, text)
}

func (c *Conversation) send(ctx context.Context, draft device.Entry, text []byte) (e Entry, err error) {
	if err := CheckText(text); err != nil {
		return e, err
	}
	err = c.update(ctx, func(s *step) (err error) {
		e, _, err = s.add(draft.Label, func() (device.Entry, error) { return s.Say(s.moment(), draft, text) })
		return err
	})
	return e, err
}

// Resend sends again the entry at a position, if that is missing and [Entry.Kept]. Asking twice sends it once.
func (c *Conversation) Resend(ctx context.Context, position int) error {
	return c.update(ctx, func(s *step) error {
		if err := s.ended(); err != nil {
			return err
		}
		return s.Resend(s.moment(), position)
	})
}

func (c *Conversation) update(ctx context.Context, fn func(*step) error) error {
	return c.transact(ctx, func(tx *wick.Tx) error { return c.step(tx, fn) })
}

func (c *Conversation) transact(ctx context.Context, fn func(*wick.Tx) error) error {
	c.swap.RLock()
	defer c.swap.RUnlock()
	if c.Session() == nil {
		return wick.ErrClosed // Open has failed
	}
	return c.Session().Update(ctx, fn)
}

// WaitReady waits until the newsroom has the conversation, so that editors can
// write to it; after a return, until its history is back. It may give [ErrUnknown].
func (c *Conversation) WaitReady(ctx context.Context) error {
	return c.wait(ctx, (*step).isReady)
}

func (s *step) isReady() (bool, error) {
	if s.Stage == device.Unknown {
		return false, unknownError(s.Denial)
	}
	return s.Stage == device.Ready && !s.OpeningHistory(), nil
}

func unknownError(u *format.Unknown) *UnknownError {
	return &UnknownError{Restored: u.Restored, Voided: u.Voided}
}

// WaitSent waits until every message that is on its way is saved by the newsroom, and every document has its receipt.
// It gives [ErrMissing] if something has stopped being on its way without having arrived.
func (c *Conversation) WaitSent(ctx context.Context) error {
	missing := false
	err := c.wait(ctx, func(s *step) (bool, error) {
		_, err := s.isReady()
		missing = s.AllSent() && s.AnyMissing()
		return s.AllSent(), err
	})
	if err == nil && missing {
		return ErrMissing
	}
	return err
}

// Fetch waits until every reply that the newsroom has now is in the history, and the newsroom knows that. It takes a round trip, or
// two if replies were waiting.
func (c *Conversation) Fetch(ctx context.Context) error {
	var poll uint32
	return c.wait(ctx, func(s *step) (bool, error) {
		ready, err := s.isReady()
		if ready && poll == 0 {
			poll = s.Poll()
		}
		return ready && s.Answered(poll), err
	})
}

// wait runs check at each piece of news, through any moves, until it is done or the session is over.
func (c *Conversation) wait(ctx context.Context, check func(*step) (bool, error)) error {
	for {
		session := c.Session()
		changed := session.Changed()
		over := session.Err()
		var done bool
		err := c.update(ctx, func(s *step) (err error) {
			done, err = check(s)
			over = explainEnd(over, s.Unanswered())
			return err
		})
		if err != nil || done {
			return err
		}
		if m := c.move.Load(); m != nil && m.from == session {
			changed = m.done
		} else if over != nil && c.Session() == session {
			return over
		}
		if c.Session() != session {
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Session returns the session underneath, for its ID, Status, Changed and Err. Changed also tells when the history may
// have changed. A return that is sent elsewhere gets another session, so after a return call this once WaitReady has returned.
func (c *Conversation) Session() *wick.Session { return c.session.Load() }

// Outdated reports that the newsroom has sent something that only a later release can read. Nothing more is
// shown until the program is upgraded, and nothing is lost. What the source writes still goes, unless it is the masthead that cannot be read.
func (c *Conversation) Outdated() bool { return c.outdated.Load() }

// End waits for all that is under way to arrive, and then ends the session,
// which frees its place at the newsroom. The codename can still return. It ends it even if it then gives [ErrMissing].
func (c *Conversation) End(ctx context.Context) error {
	sent := c.WaitSent(ctx)
	if sent != nil && sent != ErrMissing {
		return sent
	}
	return cmp.Or(c.Session().End(ctx), sent)
}

// Close lets go of the conversation exactly as a crash would. Open resumes it.
func (c *Conversation) Close() (err error) {
	c.endLife()
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	hangUp := func() {
		if session := c.Session(); session != nil {
			err = session.Close()
		}
	}
	hangUp()
	c.workers.Wait()
	hangUp() // a move may have ended with a new one
	c.links.Close()
	if c.cfg.released != nil {
		err = errors.Join(err, c.cfg.released())
	}
	return err
}
