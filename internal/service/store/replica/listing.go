package replica

// This file is how a leader keeps the in-sync set of insync.go up to date.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/notes"
)

const (
	// probeEvery is how often a leader tries the archives. A node that is lost just after the last archive stops the cell.
	probeEvery = 5 * time.Second

	findProbeMethod peer.Method[soughtProbe, notes.Places] = "wick.find-probe/1"
)

type soughtProbe struct {
	notes.Probe
	In notes.Places
}

// ListInSync has this node, whenever it leads, list the nodes that keep up. Until some node does, the cell writes no notes.
func (s *Replica) ListInSync() { s.wg.Go(s.keeper.keepListing) }

// keepListing drops the nodes that have been left out, so that later leaders need no note. To take one back, or to change
// archives, it opens a new book, which has no notes.
func (k *gatekeeper) keepListing() {
	s := k.s
	var probed time.Time
	var working notes.Places
	for s.sleep(s.ctx, 2*signEvery) == nil {
		g, err := k.refresh()
		if err != nil {
			continue
		}
		set, staying, all, settled := k.roster(g)
		if !settled {
			continue
		}
		if len(staying) < len(set.IDs) {
			s.writeSet(inSyncSet{set.Book, staying})
			continue
		}
		spoilt := false
		if time.Since(probed) >= probeEvery && len(all) > 1 {
			working = s.probe(all)
			spoilt = working != set.Book.In || working != 0 && !s.isClean(set, g.term)
			probed = time.Now()
		}
		if !spoilt && (working == 0 || len(all) == len(staying) || len(all) < 2) {
			continue
		}
		next := inSyncSet{s.archives().Open(s.ctx, working, g.term), all}
		working = next.Book.In
		if working == 0 {
			next = inSyncSet{}
		}
		if next.Book != set.Book && s.ctx.Err() == nil { // to a node that is stopping, every archive fails
			s.writeSet(next)
		}
	}
}

// roster returns the latest set, those of it that stay, and those with all that may join them.
func (k *gatekeeper) roster(g *gate) (set inSyncSet, staying, all []uint64, settled bool) {
	voters := votersOf(k.s.members())
	k.mu.Lock()
	defer k.mu.Unlock()
	set = g.sets[len(g.sets)-1]
	for _, m := range voters {
		stays := slices.Contains(set.IDs, m.ID) && !g.excused[absence{set.Book, m.ID}]
		if stays {
			staying = append(staying, m.ID)
		}
		if stays || m.ID == g.self || k.pace.keepsUp(m.ID) {
			all = append(all, m.ID)
		}
	}
	return set, staying, all, len(g.sets) == 1 && k.s.etcd.Term() == g.term
}

// isClean reports whether a set's book is whole, would take this term's notes, and has none by an earlier leader.
func (s *Replica) isClean(set inSyncSet, term uint64) bool {
	c, err := s.archives().Read(s.ctx, set.Book)
	noted := slices.ContainsFunc(set.IDs, func(id uint64) bool { return slices.Contains(c.Absent, id) })
	return err == nil && c.Agreed && c.Highest == notes.BlockOf(term) && !noted
}

// writeSet makes one try. It is safe however late it lands, since a set is an entry like any other to the gate.
func (s *Replica) writeSet(set inSyncSet) {
	text, _ := json.Marshal(set) // it always encodes
	_, err := s.Try(s.ctx, maxTryFor, func(ctx context.Context) error { return s.write(ctx, sealedOp(s.aead, inSyncKey, string(text))) })
	if err != nil {
		return
	}
	var addresses []string
	for _, id := range set.IDs {
		addresses = append(addresses, s.addressOf(id))
	}
	s.cfg.Log.Info("every write now waits for these nodes, or for a note of their absence", "nodes", addresses)
}

// probe returns the archives that this node can write, and that none of some others fails to read. Any of those may have to write the next note.
func (s *Replica) probe(ids []uint64) notes.Places {
	sought := soughtProbe{Probe: notes.Probe{Cell: s.cfg.Cell, Text: rand.Text()}}
	sought.In = s.archives().Put(s.ctx, sought.Probe)
	ctx, cancel := context.WithTimeout(s.ctx, notes.Patience+pollTimeout)
	defer cancel()
	shared := sought.In
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, m := range s.members() {
		if sought.In == 0 || m.Address == s.cfg.Address || !slices.Contains(ids, m.ID) {
			continue
		}
		asking.Go(func() {
			found, err := findProbeMethod.Ask(ctx, s.peers.Apart(m.Address), sought)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				shared &= found
			}
		})
	}
	asking.Wait()
	return shared
}

func (s *Replica) findProbe(ctx context.Context, sought soughtProbe) (notes.Places, error) {
	return s.archives().Find(ctx, sought.Probe, sought.In), s.ctx.Err()
}
