package newsroom

// A purge leaves a chore for every document that a stranger has sent, far faster than the archive can
// take them. So a chore is not a job: it waits on a rota, and has a goroutine only while it is being tried.

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/google/btree"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/conversation"
)

// A choreID names a chore's record.
type choreID struct {
	box  wick.SessionID
	name string
}

// A sighting is a chore, and a time by which it had been saved.
type sighting struct {
	chore conversation.Chore
	at    time.Time
}

// A duty is a chore's place on the rota.
type duty struct {
	choreID
	seen   sighting
	due    time.Time
	turn   uint64        // orders those that are due together
	pause  time.Duration // after its next failure; zero if it has not been taken since it was last noted
	noted  bool          // the watch has not seen it go
	trying bool
}

// A rota is all the chores of a node's cell. Each is due again and again, until it is done or has gone.
type rota struct {
	changed chan struct{}

	mu      sync.Mutex
	duties  map[choreID]*duty
	waiting *btree.BTreeG[*duty] // those that are not being tried
	turns   uint64
}

func newRota() *rota {
	const degree = 32 // it matters little
	sooner := func(a, b *duty) bool { return cmp.Or(a.due.Compare(b.due), cmp.Compare(a.turn, b.turn)) < 0 }
	return &rota{changed: make(chan struct{}, 1), duties: map[choreID]*duty{}, waiting: btree.NewG(degree, sooner)}
}

// note takes what the watch has seen of a chore, which is empty once it has gone. One that is being tried is looked at afterwards.
func (r *rota) note(id choreID, c conversation.Chore) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.duties[id]
	if d == nil {
		d = &duty{choreID: id}
		r.duties[id] = d
	}
	d.seen = sighting{c, time.Now()}
	r.renew(d, c != "")
}

// sighting returns what the watch last saw of a duty's chore.
func (r *rota) sighting(d *duty) sighting {
	r.mu.Lock()
	defer r.mu.Unlock()
	return d.seen
}

// forget is for a watch that begins again, and so will not tell of what has gone meanwhile.
func (r *rota) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, d := range r.duties {
		r.renew(d, false)
	}
}

func (r *rota) renew(d *duty, present bool) {
	d.noted = present
	d.pause = 0
	if !d.trying {
		r.waiting.Delete(d)
		r.place(d, 0)
	}
}

// place has a duty wait, unless its chore has gone.
func (r *rota) place(d *duty, wait time.Duration) {
	if !d.noted {
		delete(r.duties, d.choreID)
		return
	}
	r.turns++
	d.turn = r.turns
	d.due = time.Now().Add(wait)
	r.waiting.ReplaceOrInsert(d)
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// take returns a duty that is due, which must then be given to finish. If none is, it returns how long to wait.
func (r *rota) take() (d *duty, wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d, found := r.waiting.Min()
	if !found {
		return nil, time.Hour
	}
	if wait := time.Until(d.due); wait > 0 {
		return nil, wait
	}
	r.waiting.DeleteMin()
	d.trying = true
	d.pause = max(d.pause, minRetry)
	return d, 0
}

// finish ends a try, and reports whether the chore keeps failing.
func (r *rota) finish(d *duty, done bool) (stuck bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d.trying = false
	pause := d.pause
	if pause == 0 { // more may have been asked meanwhile
		r.place(d, 0)
		return false
	}
	d.noted = !done
	d.pause = min(2*pause, maxRetry)
	r.place(d, pause/2+rand.N(pause/2))
	return !done && pause == maxRetry
}

// keepDoingChores tries those that are due, until the newsroom closes. A node that does not own a
// chore's box keeps it on the rota, in case the owner dies.
func (n *Newsroom) keepDoingChores() {
	permits := make(chan struct{}, maxChores)
	for n.ctx.Err() == nil {
		d, wait := n.rota.take()
		switch {
		case d == nil:
			select {
			case <-n.rota.changed:
			case <-time.After(wait):
			case <-n.ctx.Done():
			}
		case !n.node.Owns(d.box):
			n.rota.finish(d, false)
		default:
			permits <- struct{}{} // every try ends when the newsroom closes
			n.working.Go(func() {
				err := n.doChores(n.ctx, d.choreID, n.rota.sighting(d))
				<-permits
				if stuck := n.rota.finish(d, err == nil); stuck && err != errNotOurs && err != errReserved && n.ctx.Err() == nil {
					n.complain(err)
				}
			})
		}
	}
}
