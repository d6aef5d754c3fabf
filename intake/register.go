package intake

// The roster says which cells there are, but a slip can take one off it, and a node that starts then would never
// hear of it. So each cluster keeps a register of the cells. A new cell takes no session until it is in the
// register of every other, and has all of theirs in its own.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/vault"
)

const (
	// registerEvery is how often a node holds the register against its list, and tries the cells that it has yet to meet.
	registerEvery = 200 * time.Millisecond
	// meetPatience is how long another cell has to answer, and how long a new cell's node takes to start without that.
	meetPatience = 10 * time.Second
)

// registerFormat is the first byte of the register. A byte for each cell follows.
var registerFormat = version.Format{Name: "register of cells", Oldest: 1, Newest: 1}

// A register says how each cell stands, by its number. A cell is in its own once it has met all the others.
type register [256]cellStanding

type cellStanding = byte

const (
	unheard   cellStanding = iota
	inService              // it may have sessions
	gone                   // it was retired, or its operator has had it forgotten
)

func encodeRegister(r register) []byte { return append([]byte{byte(registerFormat.Newest)}, r[:]...) }

func decodeRegister(value []byte) (r register, err error) {
	if len(value) == 0 {
		return r, nil
	}
	copy(r[:], value[1:])
	return r, registerFormat.Check(int(value[0]))
}

// learn takes in the cells of another's register, but for those of which r knows better, and r's own.
func (r *register) learn(other register, own wick.Cell) {
	for cell, standing := range other {
		if standing == inService && r[cell] == unheard && cell != int(own) {
			r[cell] = inService
		}
	}
}

// note takes in the cells of a node's list, but for r's own.
func (r *register) note(list cells.List, own wick.Cell) {
	for _, c := range list {
		switch {
		case c.Number == uint8(own):
		case c.Admission == directory.Retired:
			r[c.Number] = gone
		case r[c.Number] == unheard || c.Working() > 0: // a new cell may have the number of one that is gone
			r[c.Number] = inService
		}
	}
}

// meetMethod takes the number of the cell that asks, and then its register. It gives the register of the cell that answers.
const meetMethod peer.Method[[]byte, []byte] = "wick.meet/1"

// levelMethod gives the level of the spool of the cell that answers.
const levelMethod peer.Method[peer.None, int] = "wick.level/1"

// An introduction is how far this node's cell has got with meeting the others.
type introduction struct {
	done    chan struct{} // closed once the cell may take sessions
	overdue atomic.Bool   // that has taken a while, so newcomers are to go elsewhere
	met     sync.Map      // the cells that have this one in their registers, and whose registers it has learnt; each with its level
}

func (in *introduction) isDone() bool {
	select {
	case <-in.done:
		return true
	default:
		return false
	}
}

func (in *introduction) isOverdue() bool { return in.overdue.Load() && !in.isDone() }

func (in *introduction) hasMet(cell uint8) bool {
	_, met := in.met.Load(cell)
	return met
}

// level returns the lowest of the cells that have been met. A new cell starts at the oldest, and rises only
// to this, so that it can go back with the rest while an upgrade is unfinished.
func (in *introduction) level() int {
	lowest := replica.SpoolFormat.Newest
	for _, level := range in.met.Range {
		lowest = min(lowest, level.(int))
	}
	return lowest
}

// changeRegister saves what change makes of the latest register, and has this node's list follow it.
func (n *Node) changeRegister(ctx context.Context, change func(*register)) (register, error) {
	for {
		e, err := n.store.Get(ctx, registerKey)
		if err != nil {
			return register{}, err
		}
		old, err := decodeRegister(e.Value)
		if err != nil {
			return old, err
		}
		next := old
		change(&next)
		if next == old {
			n.followRegister(old, e.Revision)
			return old, nil
		}
		err = n.store.Swap(ctx, store.Change{Key: registerKey, Value: encodeRegister(next)}, e.Revision)
		if err != nil && !errors.Is(err, store.ErrConflict) {
			return old, err
		}
	}
}

// openRegister reads the register, and sees whether the cell is new. One that has sessions from before there were registers
// is not. Cell 0 is left to openFirstCell, unless an earlier release made it.
func (n *Node) openRegister() error {
	r, err := n.changeRegister(n.ctx, func(*register) {})
	if err != nil {
		return err
	}
	old := r[n.cfg.Cell] == inService || n.cfg.Cell == 0 && n.Level() < replica.SpoolFormat.Newest
	if !old && n.cfg.Cell != 0 {
		old, err = n.hasSavedSessions()
	}
	if err != nil {
		return err
	}
	if old {
		close(n.introduction.done)
	}
	meetMethod.Serve(&n.methods, n.answerMeeting)
	levelMethod.Serve(&n.methods, n.answerLevel)
	cells.MethodForget.Serve(&n.methods, n.forget)
	return nil
}

func (n *Node) hasSavedSessions() (bool, error) {
	for _, space := range []string{stateSpace, recordSpace, vault.Space, recordSpace} { // they may be unpacked meanwhile
		entries, err := n.pager(n.ctx)(space, "", 1)
		if err != nil || len(entries) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// openFirstCell lets cell 0 take sessions without meeting the others, which come after it. But one that was made
// during their upgrade has a level that they lack, and waits as any new cell does. The node must have a view.
func (n *Node) openFirstCell() error {
	if n.cfg.Cell != 0 || n.introduction.isDone() {
		return nil
	}
	if slices.ContainsFunc(n.neighbours.cells(), n.isBehind) {
		used, err := n.hasSavedSessions()
		if !used {
			return err
		}
	}
	close(n.introduction.done)
	return nil
}

// isBehind reports whether another cell serves, and lacks this one's level. A node that tells its era has
// started, so if none tells its level too, they run an earlier release.
func (n *Node) isBehind(c cells.Cell) bool {
	cell := wick.Cell(c.Number)
	if cell == n.cfg.Cell || c.Working() == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(n.ctx, meetPatience)
	defer cancel()
	if _, err := cells.MethodEra.Ask(ctx, n.toCell(cell), peer.None{}); err != nil {
		return false
	}
	_, err := n.compareLevels(ctx, cell)
	return err != nil
}

// watchRegister has this node's list follow what its peers write, until the node stops.
func (n *Node) watchRegister() {
	for n.ctx.Err() == nil {
		follow(n.ctx, n.store, registerKey, func(e store.Entry) {
			if r, err := decodeRegister(e.Value); err == nil {
				n.followRegister(r, e.Revision)
			}
		})
		select {
		case <-time.After(registerEvery):
		case <-n.ctx.Done():
		}
	}
}

// keepRegister keeps the register up to date, and meets each other cell once, until the node stops.
func (n *Node) keepRegister() {
	var meeting sync.Map // the cells that are being asked
	n.every(registerEvery, func() {
		list := n.neighbours.cells()
		for _, c := range list {
			wanted := c.Number != uint8(n.cfg.Cell) && c.Admission != directory.Retired && len(c.Addresses()) > 0
			if !wanted || n.introduction.hasMet(c.Number) || n.seats.order() == directory.Retired {
				continue
			}
			if _, busy := meeting.LoadOrStore(c.Number, nil); !busy {
				n.wg.Go(func() {
					defer meeting.Delete(c.Number)
					n.meet(wick.Cell(c.Number)) // if that fails, it is tried again
				})
			}
		}
		n.updateRegister()
	})
}

// updateRegister writes down this node's list, and lets a new cell take sessions once it has met all the others.
func (n *Node) updateRegister() {
	own := n.cfg.Cell
	r := n.neighbours.registered()
	wanted := r
	wanted.note(n.neighbours.cells(), own)
	ready := r[own] != inService && n.mayEnter(wanted)
	if ready && !n.introduction.isDone() {
		ready = n.store.ReachLevel(n.ctx, n.introduction.level()) == nil
	}
	if ready || wanted != r {
		r, _ = n.changeRegister(n.ctx, func(r *register) { // if that fails, it is tried again
			r.note(n.neighbours.cells(), own)
			if ready && n.mayEnter(*r) {
				r[own] = inService
			}
		})
	}
	if r[own] != inService || n.introduction.isDone() {
		return
	}
	if n.store.ReachLevel(n.ctx, n.Level()) == nil { // another node may just have raised it
		close(n.introduction.done)
	}
}

// mayEnter reports whether this cell may be entered in its own register.
func (n *Node) mayEnter(r register) bool {
	others := 0
	unmet := 0
	for cell, standing := range r {
		if cell != int(n.cfg.Cell) && standing != unheard {
			others++
		}
		if cell != int(n.cfg.Cell) && standing == inService && !n.introduction.hasMet(uint8(cell)) {
			unmet++
		}
	}
	return others > 0 && (unmet == 0 || n.introduction.isDone())
}

// awaitIntroduction waits a while for a new cell to have met the others. It takes no hello until it has.
func (n *Node) awaitIntroduction() {
	select {
	case <-n.introduction.done:
	case <-n.ctx.Done():
	case <-time.After(meetPatience):
		n.introduction.overdue.Store(true)
		n.log.Warn("this cell is new, and takes no session until every other cell has answered it: " +
			"start them, put them on the roster, or have one that is lost for good forgotten, with `wick cluster forget`. " +
			"A cell that runs an earlier release may not answer until it is upgraded, and a new cell 0 waits until that upgrade is finished")
	}
}

// attendHellos serves the lobby, once the cell may take sessions.
func (n *Node) attendHellos() {
	select {
	case <-n.introduction.done:
		n.attend(n.hellos, (*shard).hello)
	case <-n.ctx.Done():
	}
}

// meet has another cell and this one learn each other's registers.
func (n *Node) meet(cell wick.Cell) error {
	ctx, cancel := context.WithTimeout(n.ctx, meetPatience)
	defer cancel()
	level, err := n.compareLevels(ctx, cell)
	if err != nil {
		return err
	}
	ours := append([]byte{byte(n.cfg.Cell)}, encodeRegister(n.neighbours.registered())...)
	answer, err := meetMethod.Ask(ctx, n.toCell(cell), ours)
	if err != nil {
		return err
	}
	theirs, err := decodeRegister(answer)
	if err != nil {
		return err
	}
	if _, err := n.changeRegister(ctx, func(r *register) { r.learn(theirs, n.cfg.Cell) }); err != nil {
		return err
	}
	n.introduction.met.Store(uint8(cell), level)
	return nil
}

// compareLevels returns another cell's level, if this one is new. It fails if the other is behind, since its nodes might
// not be able to read this one's sessions. That takes a spool that did not start at the oldest level.
func (n *Node) compareLevels(ctx context.Context, cell wick.Cell) (theirs int, err error) {
	if n.introduction.isDone() {
		return 0, nil
	}
	theirs, err = levelMethod.Ask(ctx, n.toCell(cell), peer.None{})
	if err == nil && theirs < n.Level() {
		err = fmt.Errorf("cell %d has yet to finish its upgrade", cell)
	}
	return theirs, err
}

// answerLevel holds no other cell back for a new one, whose own level says nothing yet of the service's.
func (n *Node) answerLevel(context.Context, peer.None) (int, error) {
	if !n.introduction.isDone() {
		return replica.SpoolFormat.Newest, nil
	}
	return n.Level(), nil
}

func (n *Node) answerMeeting(ctx context.Context, request []byte) ([]byte, error) {
	if len(request) == 0 || wick.Cell(request[0]) == n.cfg.Cell {
		return nil, errors.New("a cell meets only another")
	}
	theirs, err := decodeRegister(request[1:])
	if err != nil {
		return nil, err
	}
	ours, err := n.changeRegister(ctx, func(r *register) {
		r.learn(theirs, n.cfg.Cell)
		r[request[0]] = inService
	})
	return encodeRegister(ours), err
}

// forget carries out an operator's word that a cell is lost for good.
func (n *Node) forget(ctx context.Context, cell uint8) (peer.None, error) {
	if cell == uint8(n.cfg.Cell) || n.neighbours.isRostered(cell, n.address) {
		return peer.None{}, fmt.Errorf("cell %d is still on the roster: take it off first", cell)
	}
	_, err := n.changeRegister(ctx, func(r *register) { r[cell] = gone })
	return peer.None{}, err
}

// Recall tells a restored cluster of cells that its backup may be too old to know of. Each counts as down, until it answers, or is retired
// or forgotten once more: a later cell may have had the number of one that was. Afterwards [Node.Cells] has all that any node of the cluster has recalled.
func (n *Node) Recall(ctx context.Context, cells ...wick.Cell) error {
	_, err := n.changeRegister(ctx, func(r *register) {
		for _, cell := range cells {
			if cell != n.cfg.Cell {
				r[cell] = inService
			}
		}
	})
	return err
}

// followRegister takes a register, unless this node has seen a later one.
func (n *Node) followRegister(r register, revision int64) {
	nb := &n.neighbours
	nb.listing.Lock()
	defer nb.listing.Unlock()
	if revision <= nb.revision {
		return
	}
	nb.register = r
	nb.revision = revision
	if nb.view != nil {
		n.listCells()
	}
}

func (nb *neighbours) registered() register {
	nb.listing.Lock()
	defer nb.listing.Unlock()
	return nb.register
}

func (nb *neighbours) isRostered(cell uint8, service wick.Address) bool {
	nb.listing.Lock()
	defer nb.listing.Unlock()
	return nb.view == nil || slices.ContainsFunc(nb.view.Cells(service), func(c directory.Cell) bool { return c.Number == cell })
}
