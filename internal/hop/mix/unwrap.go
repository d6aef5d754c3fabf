package mix

import (
	"errors"
	"sync/atomic"

	"example.org/wick/internal/hop/keyring"
	"example.org/wick/internal/hop/node"
	"example.org/wick/sphinx"
)

const (
	// lanes multiplications cost no more than one, with the widest vectors.
	lanes = 8

	// batchSize is work for eight threads, and still stays in one core's cache.
	batchSize = 8 * leastShare
)

// A mixKey is a private key and the tags seen under it. Both exist only in
// memory and are dropped together, so no crash or old disk can allow a replay.
type mixKey struct {
	private *sphinx.PrivateKey
	tags    *tagSet // nil until the key is first used
}

// An unwrapper takes this node's layer off packets, a batch at a time, and
// passes on each good one once.
type unwrapper struct {
	counters *node.Counters
	next     func(*node.Packet, *sphinx.Result)
	keyless  node.Sink // may be nil

	keys    map[sphinx.KeyID]*mixKey
	maxTags int
	tagRoom int
	full    atomic.Bool // a packet has found no room since the keys last changed

	batch   []*node.Packet
	jobs    []sphinx.Job
	leaving []sphinx.Leaving
}

// setKeys replaces the keys. Those that stay keep their tags.
func (u *unwrapper) setKeys(keys []keyring.Key) {
	u.flush()
	u.full.Store(false)
	old := u.keys
	u.keys = make(map[sphinx.KeyID]*mixKey, len(keys))
	u.tagRoom = u.maxTags
	for _, k := range keys {
		key := old[k.ID]
		if key == nil || key.private != k.Private {
			key = &mixKey{private: k.Private}
		}
		if key.tags != nil {
			u.tagRoom -= key.tags.len
		}
		u.keys[k.ID] = key
	}
}

func (u *unwrapper) add(p *node.Packet) {
	key := u.keys[p.To.Key]
	if key == nil && u.keyless != nil {
		u.keyless(p)
		return
	}
	if key == nil {
		u.counters.Drop(node.DropKey)
		return
	}
	p = clone(p)
	u.batch = append(u.batch, p)
	u.jobs = append(u.jobs, sphinx.Job{Key: key.private, Packet: &p.Data})
	if len(u.batch) == batchSize {
		u.flush()
	}
}

// blind has the next flush do p's blinding, if that is still owed.
func (u *unwrapper) blind(p *node.Packet) {
	if p.Blinding.Owed() {
		u.leaving = append(u.leaving, sphinx.Leaving{Packet: &p.Data, Blinding: &p.Blinding})
	}
}

// hasIdleLanes reports whether one more multiplication would cost the next flush nothing.
func (u *unwrapper) hasIdleLanes() bool { return (len(u.jobs)+len(u.leaving))%lanes != 0 }

// flush unwraps the batch, and does the blindings.
func (u *unwrapper) flush() {
	unwrapOnAllThreads(u.jobs, u.leaving)
	for i, p := range u.batch {
		if why, ok := u.admit(u.keys[p.To.Key], &u.jobs[i]); !ok {
			u.counters.Drop(why)
		} else if u.jobs[i].Kind != sphinx.KindCover {
			u.next(p, &u.jobs[i].Result)
		}
		packets.Put(p)
	}
	clear(u.jobs) // they hold the blindings' secrets
	clear(u.leaving)
	u.batch = u.batch[:0]
	u.jobs = u.jobs[:0]
	u.leaving = u.leaving[:0]
}

func (u *unwrapper) admit(key *mixKey, job *sphinx.Job) (why node.Drop, ok bool) {
	switch {
	case errors.Is(job.Err, sphinx.ErrErased):
		return node.DropKey, false
	case errors.Is(job.Err, sphinx.ErrHold):
		return node.DropHold, false
	case job.Err != nil:
		return node.DropTampered, false
	case u.tagRoom == 0:
		u.full.Store(true)
		return node.DropOverload, false
	}
	if key.tags == nil {
		key.tags = newTagSet()
	}
	if !key.tags.add(job.Tag) {
		return node.DropReplay, false
	}
	u.tagRoom--
	return 0, true
}
