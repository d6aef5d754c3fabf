package newsroom

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/format"
)

const (
	// MaxName is the most bytes in an id, a label or an editor's name.
	MaxName = 64
	// MaxBatch of the longest messages are well within one write to the store.
	MaxBatch = 16
	// maxLabels keeps the head small.
	maxLabels = 12
	// maxRemembered bounds the table of conversations' sessions. It is only a cache, so when full it is emptied.
	maxRemembered = 1 << 18
	// askAgain is how long a request waits while its conversation passes to a new session.
	askAgain = 20 * time.Millisecond
)

var (
	// ErrLongName and ErrManyLabels refuse what would not fit a conversation's head.
	ErrLongName   = fmt.Errorf("an id, a label or a name holds up to %d bytes: shorten it", MaxName)
	ErrManyLabels = fmt.Errorf("a conversation takes up to %d labels: remove one first", maxLabels)
	// ErrLargeBatch and ErrIDTaken are refusals of [Newsroom.Submit].
	ErrLargeBatch = fmt.Errorf("a batch holds up to %d messages: send the rest once these are saved", MaxBatch)
	ErrIDTaken    = errors.New("another message in this conversation has that id: send this one under a new id")
	// ErrChanged is the refusal of [Newsroom.Discard].
	ErrChanged = errors.New("the conversation has changed since it was chosen for deletion")

	errMoved  = errors.New("the conversation is passing to a new session: try again")
	errAbsent = errors.New("the session holds no conversation")
	// errNoDocument is ErrNotFound to a caller. It differs so that ask does not go on to look elsewhere.
	errNoDocument = fmt.Errorf("no document is there: %w", ErrNotFound)
	// refusals cross between nodes as their place in this list, so add only to its end.
	refusals = []error{errMoved, errAbsent, ErrNotFound, ErrManyLabels, ErrIDTaken, ErrChanged, lanternpost.ErrFull, errRestricted, ErrShutOut, errNoDocument}
)

// A refusal is one more than an index of refusals, or zero for none. It travels as an answer and not as an
// error, because an error would undo the step. The step must run, since it may start the very job that the
// caller is waiting for.
type refusal int

// refusalOf returns err as a refusal if it is one, and otherwise as it is.
func refusalOf(err error) (refusal, error) {
	i := slices.Index(refusals, err)
	if i < 0 {
		return 0, err
	}
	return refusal(i + 1), nil
}

// outcome returns the error of a call, or else the refusal in its answer.
func outcome(r refusal, err error) error {
	switch {
	case errors.Is(err, intake.ErrNoSession):
		return errAbsent
	case err != nil || r == 0:
		return err
	case r < 0 || int(r) > len(refusals):
		return fmt.Errorf("another node gave refusal %d: %w", r, wick.ErrNewer)
	}
	return refusals[r-1]
}

type op string

// What editors ask, which only a live session serves.
const (
	opLook   op = "look"
	opSend   op = "send"
	opChange op = "change"
	opDelete op = "delete"
	opShred  op = "shred" // delete one document

	opAnswering op = "answering"
)

// What the slow jobs ask.
const (
	opStage  op = "stage"  // give the head, at any stage
	opQueue  op = "queue"  // confirm that the session is still to join its line
	opFreeze op = "seal"   // freeze, for a successor
	opAdopt  op = "adopt"  // take some of the predecessor's records
	opJoin   op = "join"   // go live
	opRefuse op = "refuse" // do not take up the conversation
	opYield  op = "yield"  // leave the codename to a conversation in another cell
	opVoid   op = "void"   // leave the codename, as its source has asked
	opBlur   op = "blur"   // take the time of day off some old records
	opTidied op = "tidied" // the predecessor's records are gone
	opPurge  op = "purge"  // remove some of the history, or at last the head
	opEvict  op = "evict"  // fail, if there is no conversation
	opDrop   op = "drop"   // remove some of a document's parts
	opOwe    op = "owe"    // note a chore
	opDone   op = "done"   // remove a chore
)

// requestMethod carries all that is asked of a session, but for editors' messages: see submit.go.
const requestMethod intake.SessionMethod[request, response] = "newsroom.request/1"

// A request is served by a session's owner, perhaps more than once.
type request struct {
	Op       op
	Editor   string            `json:",omitempty"` // who asks, if not the newsroom itself
	Messages []Message         `json:",omitempty"`
	Change   *Change           `json:",omitempty"`
	Records  map[string][]byte `json:",omitempty"`
	Head     *head             `json:",omitempty"` // the predecessor's
	From     wick.SessionID    `json:",omitzero"`
	ID       lanternpost.ID    `json:",omitzero"`  // the conversation that is meant
	Queued   int               `json:",omitempty"` // as the job that refuses saw it
	Before   time.Time         `json:",omitzero"`
	Regard   *regard           `json:",omitempty"` // as whoever discards the conversation saw it
	Busy     bool              `json:",omitempty"` // why a return is refused
	Home     *wick.Cell        `json:",omitempty"` // or the cell that it is sent to
	Used     bool              `json:",omitempty"` // as the job that has it yield saw it
	Prefix   string            `json:",omitempty"`
	After    string            `json:",omitempty"` // the last key that was removed
	Document string            `json:",omitempty"`
	Position int               `json:",omitempty"`
	Chore    chore             `json:",omitempty"`
}

type response struct {
	Refusal   refusal             `json:",omitempty"`
	Entries   []lanternpost.Entry `json:",omitempty"`
	Head      *head               `json:",omitempty"`
	Answering []string            `json:",omitempty"`
	Status    wick.Status         `json:",omitzero"`
	Accepted  time.Time           `json:",omitzero"` // see [intake.Accepted]
	// After is the last key that was removed, if there may be more.
	After string `json:",omitempty"`
}

// ask has the conversation's live session serve a request, in whichever cell that is.
func (n *Newsroom) ask(ctx context.Context, id lanternpost.ID, req request) (r response, session wick.SessionID, err error) {
	req.ID = id
	req.Editor = editorOf(ctx)
	session, err = n.reach(ctx, id, n.asking(ctx, req, &r))
	return r, session, err
}

// askHere is ask for a conversation in this node's own cell.
func (n *Newsroom) askHere(ctx context.Context, id lanternpost.ID, req request) (r response, session wick.SessionID, err error) {
	req.ID = id
	session, err = n.reachHere(ctx, id, n.asking(ctx, req, &r))
	return r, session, err
}

// An attempt makes a call to a session that may be a conversation's live one.
type attempt func(wick.SessionID) error

func (n *Newsroom) asking(ctx context.Context, req request, r *response) attempt {
	return func(session wick.SessionID) (err error) {
		*r, err = n.call(ctx, session, req)
		return err
	}
}

// reach repeats an attempt until it has met the conversation's live session, which it returns. Nearly
// always that is the one that this node remembers.
func (n *Newsroom) reach(ctx context.Context, id lanternpost.ID, try attempt) (wick.SessionID, error) {
	session, known := n.recall(id)
	if known {
		err := try(session)
		if errors.Is(err, intake.ErrCellSilent) {
			err = fanout.Silence{session.Cell()}
		}
		if !outdated(err) {
			return session, err
		}
		n.forget(id)
	}
	session, err := n.reachHere(ctx, id, try)
	if err != ErrNotFound || !n.cells.Several() {
		return session, err
	}
	return n.reachElsewhere(ctx, id, try)
}

// outdated reports whether a refusal may only mean that the conversation is now in another session.
func outdated(err error) bool { return err == errAbsent || err == errMoved || err == ErrNotFound }

// reachElsewhere is reach for a conversation that this cell does not have.
func (n *Newsroom) reachElsewhere(ctx context.Context, id lanternpost.ID, try attempt) (wick.SessionID, error) {
	for {
		session, err := n.locate(ctx, id)
		if err != nil {
			return session, err
		}
		err = try(session)
		if !outdated(err) {
			n.remember(id, session)
			return session, err
		}
		if err := sleep(ctx, locateAgain); err != nil {
			return session, err
		}
	}
}

// reachHere is reach for a conversation in this node's own cell.
func (n *Newsroom) reachHere(ctx context.Context, id lanternpost.ID, try attempt) (wick.SessionID, error) {
	session, cached := n.recall(id)
	cached = cached && session.Cell() == n.node.Cell()
	for {
		// The newest session of the codename's line has the conversation, or soon will.
		if !cached {
			l, err := n.line(ctx, id)
			if err != nil {
				return session, err
			}
			if len(l.sessions) == 0 {
				return session, ErrNotFound
			}
			session = l.sessions[len(l.sessions)-1]
			n.remember(id, session)
		}
		err := try(session)
		switch {
		case cached && outdated(err):
			cached = false
			err = nil
		case err == errAbsent: // the line ends in a session that is gone, or was set apart
			err = n.leave(ctx, id, session)
		case err == errMoved:
			err = sleep(ctx, askAgain)
		default:
			return session, err
		}
		if err != nil {
			return session, err
		}
	}
}

func (n *Newsroom) recall(id lanternpost.ID) (session wick.SessionID, known bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	session, known = n.sessions[id]
	return session, known
}

func (n *Newsroom) forget(id lanternpost.ID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.sessions, id)
}

func (n *Newsroom) remember(id lanternpost.ID, session wick.SessionID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.sessions) >= maxRemembered {
		clear(n.sessions)
	}
	n.sessions[id] = session
}

func (n *Newsroom) call(ctx context.Context, session wick.SessionID, req request) (response, error) {
	r, err := requestMethod.Ask(ctx, n.node, session, req)
	return r, outcome(r.Refusal, err)
}

func (n *Newsroom) answer(tx *wick.Tx, req request) (r response, err error) {
	err = n.step(tx, func(s *step) error {
		refused, err := refusalOf(s.serve(req, &r))
		if refused != 0 {
			r = response{Refusal: refused}
		}
		return err
	})
	return r, err
}

func (s *step) serve(req request, r *response) (err error) {
	// A document's parts and chores outlive their session's head.
	ofDocument := req.Op == opDrop || req.Op == opOwe || req.Op == opDone
	if s.Stage == absent && !ofDocument {
		return errAbsent
	}
	switch req.Op {
	case opLook, opAnswering, opSend, opChange, opDelete, opShred:
		err = s.serveEditor(req, r)
	case opStage:
		r.Head = &s.head
		r.Accepted = intake.Accepted(s.tx)
	case opQueue:
		err = s.queue()
	case opFreeze:
		r.Head = &s.head
		err = s.freeze(req.ID)
	case opAdopt, opJoin, opRefuse:
		err = s.join(req)
	case opYield:
		err = s.yield(req.ID, req.Used)
	case opVoid:
		s.void()
	case opBlur:
		r.After, err = s.blur(req.Before)
	case opTidied:
		s.Tidy = wick.SessionID{}
		s.dirty = true
	case opPurge:
		r.After, err = s.purge(req.After)
	case opEvict:
		if s.outside() {
			s.Stage = turnedAway
			s.dirty = true
		}
		if s.loitering() {
			s.abort(reasonLoitered)
		}
	case opDrop:
		r.After = s.remove(req.Prefix, req.After, partsPerRemoval)
	case opOwe:
		s.owe(req.Document, req.Chore)
	case opDone:
		s.discharge(req.Document, req.Chore)
	default:
		err = fmt.Errorf("this node does not know the request %q: %w", req.Op, wick.ErrNewer)
	}
	return err
}

// checkEditor fails unless this session carries the conversation, and the editor may see it.
func (s *step) checkEditor(id lanternpost.ID, editor string) error {
	switch {
	case s.Stage == absent, s.ID != id: // or it has been set apart
		return errAbsent
	case s.Stage != frozen && editor != "" && !s.Admits(editor): // a frozen session's list may be out of date
		return errRestricted
	case s.Stage == deleting, s.Stage == turnedAway:
		return ErrNotFound
	case s.Stage != live:
		return errMoved
	}
	return nil
}

func (s *step) serveEditor(req request, r *response) error {
	err := s.checkEditor(req.ID, req.Editor)
	if err == ErrNotFound && s.Stage == deleting && req.Op == opDelete {
		return nil
	}
	if err != nil {
		return err
	}
	switch req.Op {
	case opLook:
		r.Head = &s.head
		r.Status = s.status
		r.Answering = s.n.drafts.others(s.ID, req.Editor)
	case opAnswering:
		s.n.drafts.note(s.ID, req.Editor)
	case opSend:
		r.Entries = make([]lanternpost.Entry, len(req.Messages))
		for i := 0; i < len(req.Messages) && err == nil; i++ {
			r.Entries[i], err = s.accept(req.Messages[i])
		}
	case opChange:
		err = s.change(req.Editor, *req.Change)
	case opDelete:
		err = s.delete(req)
	case opShred:
		err = s.deleteDocument(req.Position)
	}
	return err
}

// delete begins the conversation's deletion, if the request's conditions hold.
func (s *step) delete(req request) error {
	idle := req.Before.IsZero() || s.Active.Before(req.Before)
	if req.Regard != nil && (!idle || *req.Regard != s.regard()) {
		return ErrChanged
	}
	if idle {
		s.Stage = deleting
		s.dirty = true
		s.abort(reasonDeleted)
	}
	return nil
}

// accept files a message, unless one with its ID is there already. It returns whichever is filed.
func (s *step) accept(m Message) (e lanternpost.Entry, err error) {
	r := record{Entry: lanternpost.Entry{Kind: lanternpost.FromEditor, ID: m.ID, Author: m.Author, Text: m.Text}}
	if m.Note {
		r.Kind = lanternpost.Note
	}
	earlier, err := s.findMessage(m.ID)
	if err != nil {
		return e, err
	}
	if earlier != nil {
		return *earlier, nil
	}
	if !m.Note && s.Weight[lanternpost.FromEditor]+format.Weight(m.Text) > format.MaxChat {
		return e, lanternpost.ErrFull
	}
	s.append(&r)
	err = s.listMessage(m.ID, r.Position)
	return r.Entry, err
}

func (s *step) change(editor string, c Change) error {
	if c.Assignee != nil && *c.Assignee != "" && !s.Admits(*c.Assignee) {
		return ErrShutOut
	}
	if c.Label != "" && !slices.Contains(s.Labels, c.Label) {
		if len(s.Labels) == maxLabels {
			return ErrManyLabels
		}
		s.Labels = append(s.Labels, c.Label)
		slices.Sort(s.Labels)
	}
	s.Labels = slices.DeleteFunc(s.Labels, func(l string) bool { return l == c.Unlabel })
	if c.Assignee != nil {
		s.Assignee = *c.Assignee
	}
	if c.Spam != nil {
		s.Spam = *c.Spam
	}
	if c.Editors != nil {
		s.restrict(*c.Editors)
	}
	if c.Read != nil {
		s.markRead(editor, *c.Read)
	}
	s.dirty = true
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
