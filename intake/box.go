package intake

// A box is records that outlive any one session. It has an ID like a session's, and so one owner. While a session of
// its shard is attached, that session's steps read and write the box, and so one commit still saves both. Calls to the
// box go to that session. With none attached, the box is served as a session that is over: see tomb.go.

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.org/wick/api"
	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/service/store"
)

// OwnTable, which is "own/", begins the keys of the records that stay a session's own while it is attached to a box.
// A session that is to be attached must have no others.
const OwnTable = driver.OwnTable

var (
	// ErrAttached means that another session is attached to the box.
	ErrAttached = errors.New("another session is attached to the box")
	// errAttachedBefore fails a step that asks for a second box.
	errAttachedBefore = errors.New("the session has had a box already, or is over: use a new session")
	// errLent keeps a box that has a session from being loaded as a tomb too.
	errLent = errors.New("the box is attached to a session")
)

// detachedKey is among the entries of a session's state once it has left a box. The state machine passes it over.
const detachedKey = "d"

// A loan is a resident's side of its attachment. The driver's lock guards it.
type loan struct {
	box      *api.SessionID // nil unless the session is attached
	detached bool           // it has had a box

	// These belong to the pass.
	kept   *api.SessionID // box, as of the last flush
	hinted *api.SessionID // the box under which its shard lists it as the holder
}

// Box implements [driver.End].
func (l *loan) Box() driver.Box {
	if l.box == nil {
		return driver.Box{}
	}
	return driver.Box(*l.box)
}

// Box returns the box whose records a step has. For a session that is over and has no other, that is its own ID.
func Box(tx *api.Tx) (box api.SessionID, ok bool) {
	if r := residentOf(tx); r.isTomb() {
		return r.id, true
	}
	box = api.SessionID((*driver.Tx)(tx).Box())
	return box, box != api.SessionID{}
}

// attachable reports whether a step's session can still be given a box.
func attachable(tx *api.Tx) bool {
	_, has := Box(tx)
	return !has && !residentOf(tx).detached
}

// NewBox attaches a step's session to an empty box, whose ID is random. The box gets all that this step puts, and
// nothing of an earlier step's. A session is attached at most once: a step that asks again fails.
func NewBox(tx *api.Tx) api.SessionID {
	r := residentOf(tx)
	if !attachable(tx) {
		(*driver.Tx)(tx).Fail(errAttachedBefore)
	}
	box := api.SessionID(session.DrawID(uint8(r.id.Cell())))
	for box.Shard() != r.id.Shard() {
		box = api.SessionID(session.DrawID(uint8(r.id.Cell())))
	}
	r.link(tx, box)
	return box
}

// Detach leaves the box of a step's session with none, once the step is saved. That is done for it when it retires.
// This step has the box's records to its end, and no later step has them.
func Detach(tx *api.Tx) {
	r := residentOf(tx)
	step := (*driver.Tx)(tx)
	if step.Box() == (driver.Box{}) {
		return
	}
	step.Attach(func() {
		if r.box == nil {
			return // the step has asked twice
		}
		ending := r.ending()
		ending.cause = max(ending.cause, step.Status().Cause) // the step may abort the session after it has detached
		r.entries = append(r.entries, ending.change(*r.box, step.BoxIsEmpty()))
		r.entries = append(r.entries, unlink(r.id, *r.box)...)
		r.entries = append(r.entries, store.Change{Key: statePrefix(r.id) + detachedKey, Value: []byte{1}})
		r.box = nil
		r.detached = true
	})
}

func (r *resident) link(tx *api.Tx, box api.SessionID) {
	(*driver.Tx)(tx).SetBox(driver.Box(box))
	(*driver.Tx)(tx).Attach(func() {
		r.box = &box
		r.entries = append(r.entries, linkTo(holderKey(box), r.id), linkTo(boxKey(r.id), box))
	})
}

func linkTo(key string, id api.SessionID) store.Change {
	return store.Change{Key: key, Value: id[:], Lazy: true, Packs: true}
}

func unlink(holder, box api.SessionID) []store.Change {
	return []store.Change{{Key: holderKey(box), Delete: true}, {Key: boxKey(holder), Delete: true}}
}

// hint has the shard list the session as the holder of a box, or of none.
func (r *resident) hint(box *api.SessionID) {
	if box == r.hinted {
		return
	}
	sh := r.shard
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if r.hinted != nil && sh.holders[*r.hinted] == r.id {
		delete(sh.holders, *r.hinted)
	}
	if box != nil {
		sh.holders[*box] = r.id
	}
	r.hinted = box
}

// idOf returns the ID under which a box's records are kept.
func (r *resident) idOf(box driver.Box) api.SessionID { return cmp.Or(api.SessionID(box), r.id) }

// Attach gives a box that has no session to a running one of its shard, in a step of that session, and returns once
// that is saved. If the step fails, nothing has changed. Only the node that owns the shard can do it.
// If it loses the shard meanwhile, the step happened in full or not at all, and a call to the box shows which.
func (n *Node) Attach(id, box api.SessionID, step api.Handler) error {
	if id.Shard() != box.Shard() || id.Cell() != box.Cell() {
		return fmt.Errorf("session %v is not in the cell and shard of its box", id)
	}
	sh := n.shards[box.Shard()].Load()
	if sh == nil || !n.Owns(box) {
		return errMoved
	}
	r, err := sh.load(id)
	if err != nil {
		return err
	}
	defer sh.reserve(box)()
	if err := sh.vacate(box); err != nil {
		return err
	}
	// The box stays reserved until the outcome is known, so no caller's context may cut the wait short.
	return r.driver.Update(n.ctx, func(tx *driver.Tx) error {
		status := tx.Status()
		if status.Opening || status.Cause != session.Running || !attachable((*api.Tx)(tx)) {
			return ErrNoSession
		}
		r.link((*api.Tx)(tx), box)
		return cmp.Or(step((*api.Tx)(tx)), tx.Fault())
	})
}

// reserve keeps a box from being loaded as a tomb, or reserved by another, until release is called.
func (sh *shard) reserve(box api.SessionID) (release func()) {
	done := make(chan struct{})
	for {
		other, taken := sh.reserved.LoadOrStore(box, done)
		if !taken {
			break
		}
		<-other.(chan struct{})
	}
	return func() {
		sh.reserved.Delete(box)
		close(done)
	}
}

// vacate sees that nothing writes a reserved box, and that its records have keys of their own.
func (sh *shard) vacate(box api.SessionID) error {
	holder, err := sh.readLink(holderKey(box))
	if err != nil {
		return err
	}
	if holder != nil {
		return ErrAttached
	}
	// The ID may be that of a running session which is not in memory yet. The reservation keeps a tomb from being loaded.
	r, err := sh.load(box)
	if err != nil && err != errLent {
		return err
	}
	if r != nil && !r.isTomb() {
		return ErrAttached
	}
	if r != nil {
		<-r.driver.Stop(driver.ErrRetired)
	}
	packed, err := pager(sh.Range).packed(box)
	if packed == nil || err != nil {
		return err
	}
	return sh.move(packed, false)
}

func (sh *shard) readLink(key string) (*api.SessionID, error) {
	e, err := sh.Get(key)
	if len(e.Value) != len(api.SessionID{}) {
		return nil, err
	}
	return new(api.SessionID(e.Value)), err
}

// boxOf returns the box of a session that is being loaded, or nil.
func (sh *shard) boxOf(id api.SessionID) (*api.SessionID, error) { return sh.readLink(boxKey(id)) }

// checkUnlent gives errLent for a box that has a session, or is about to.
func (sh *shard) checkUnlent(box api.SessionID) error {
	_, reserved := sh.reserved.Load(box) // first, since a reservation ends with the link
	holder, err := sh.readLink(holderKey(box))
	if reserved || holder != nil {
		return errLent
	}
	return err
}

// update takes a step in the session that an ID names, or that is attached to the box which it names.
func (sh *shard) update(ctx context.Context, id api.SessionID, step func(*driver.Tx) error) error {
	sh.mu.Lock()
	holder, hinted := sh.holders[id]
	sh.mu.Unlock()
	if hinted {
		if err := sh.updateHolder(ctx, holder, id, step); err != errLent {
			return err
		}
	}
	for {
		err := sh.tryUpdate(ctx, id, step)
		if err != errLent {
			return err
		}
		if err := cmp.Or(ctx.Err(), sh.settleLink(ctx, id)); err != nil {
			return err
		}
	}
}

func (sh *shard) tryUpdate(ctx context.Context, id api.SessionID, step func(*driver.Tx) error) error {
	holder, err := sh.readLink(holderKey(id))
	if err != nil {
		return err
	}
	if holder != nil {
		return sh.updateHolder(ctx, *holder, id, step)
	}
	r, err := sh.load(id)
	if err != nil {
		return err
	}
	return r.driver.Update(ctx, step)
}

// updateHolder gives errLent if the session does not have the box.
func (sh *shard) updateHolder(ctx context.Context, holder, box api.SessionID, step func(*driver.Tx) error) error {
	r, err := sh.load(holder)
	if errors.Is(err, ErrNoSession) {
		return errLent
	}
	if err != nil {
		return err
	}
	held := false
	err = r.driver.Update(ctx, func(tx *driver.Tx) error {
		held = r.box != nil && *r.box == box
		if !held {
			return nil // but wait, until its detaching is saved
		}
		return step(tx)
	})
	if err == nil && !held {
		return errLent
	}
	return err
}

// settleLink waits while a box changes hands. It frees one whose session's state cannot be read.
func (sh *shard) settleLink(ctx context.Context, box api.SessionID) error {
	defer sh.reserve(box)()
	holder, err := sh.readLink(holderKey(box))
	if holder == nil {
		return err
	}
	err = sh.updateHolder(ctx, *holder, box, func(*driver.Tx) error { return nil })
	if err != errLent {
		return err
	}
	lost := tomb{cause: session.LostState}
	return sh.commit(sh.node.ctx, append(unlink(*holder, box), lost.change(box, false)))
}
