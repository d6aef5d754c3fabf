package archiver_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/storetest"
)

// seeds returns how many stories are drawn. The first two have both sizes of cell, and both endings. WICK_LOG_SEEDS asks for more.
func seeds() int {
	more, _ := strconv.Atoi(os.Getenv("WICK_LOG_SEEDS"))
	return max(more, 2)
}

// A story draws faults for a cell that is being written to.
type story struct {
	*cell
	*rand.Rand
	harmed *storetest.Archive // the one archive that may lose objects
	past   map[string][]byte  // a copy of it
}

func TestTheLogKeepsItsPromisesUnderDrawnFaults(t *testing.T) {
	for seed := 1; seed <= seeds(); seed++ {
		virtual.Run(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := story{cell: newCell(t, 1+2*(seed%2), twoArchives()), Rand: rand.New(rand.NewPCG(uint64(seed), 71))}
			s.harmed = s.archives[s.IntN(2)]
			s.addBallast()
			s.write()
			for range 10 {
				s.past = s.harmed.Objects()
				s.pause(3 * time.Second)
				s.fault()
				if s.IntN(3) == 0 {
					s.rehearse(s.vouched(), s.spared())
				}
			}
			s.awaitArchived()
			s.rehearse(s.vouched(), s.archives...)
			if seed/2%2 == 0 {
				s.loseEveryDisk()
			} else {
				s.replaceWhileRunning()
			}
		})
	}
}

func (s story) pause(most time.Duration) { time.Sleep(time.Duration(s.Int64N(int64(most)))) }

func (s story) spared() *storetest.Archive { return s.archives[1-slices.Index(s.archives, s.harmed)] }

func (s story) fault() {
	n := s.nodes[s.IntN(len(s.nodes))]
	a := s.archives[s.IntN(2)]
	during := func(what string, set func(on bool)) {
		s.t.Log("fault:", what)
		set(true)
		s.pause(8 * time.Second)
		set(false)
	}
	setting := func(set func(int64), d time.Duration) func(bool) {
		return func(on bool) { set(int64(map[bool]time.Duration{true: d}[on])) }
	}
	switch s.IntN(10) {
	case 0:
		during("a node is down", func(on bool) {
			n.stop()
			if !on {
				n.launch()
				eventually(s.t, "it to serve", func() bool { return n.store.Load() != nil })
			}
		})
	case 1:
		during("the leader is cut off", s.leader().Cut.Store)
	case 2:
		during("an archive is down", a.Down.Store)
	case 3:
		during("an archive hangs", a.Hung.Store)
	case 4:
		during("puts fail, and arrive late", setting(a.Late.Store, time.Duration(1+s.IntN(9))*time.Second))
	case 5, 6:
		s.skew.Add(int64(archivelog.SnapshotEvery))
		during("a snapshot is due, and slow", setting(a.Delay.Store, 1500*time.Millisecond))
	case 7:
		s.harm("emptied", func(objects map[string][]byte) { clear(objects) })
	case 8:
		s.harm("put back", func(objects map[string][]byte) {
			clear(objects)
			maps.Copy(objects, s.past)
		})
	case 9:
		s.harm("damaged", func(objects map[string][]byte) {
			for name, body := range objects {
				objects[name] = body[:len(body)/2]
			}
		})
	}
}

func (s story) leader() *node {
	at := slices.IndexFunc(s.nodes, func(n *node) bool { return n.store.Load() != nil && n.store.Load().Log().Writes() })
	return s.nodes[max(at, 0)]
}

// harm wants an alarm, and then that the archive alone has everything again.
func (s story) harm(how string, change func(map[string][]byte)) {
	s.awaitArchived()
	for range 2 * 60 {
		if s.trouble() == "" {
			break
		}
		time.Sleep(time.Second)
	}
	if why := s.trouble(); why != "" {
		s.t.Fatalf("with no fault, the trouble lasts: %s", why)
	}
	s.t.Log("fault: an archive is", how)
	s.harmed.Change(change)
	if how != "damaged" { // a listing shows it, so no barrier passes until it is mended
		s.awaitArchived()
		s.rehearse(s.vouched(), s.harmed)
	}
	s.rehearse(s.vouched(), s.spared())
	for waited := 0; s.trouble() == ""; waited++ {
		time.Sleep(time.Second)
		if waited > 65 {
			s.t.Fatalf("an archive is %s, and there is no alarm", how)
		}
	}
	s.awaitArchived()
	s.rehearse(s.vouched(), s.harmed)
}

// loseEveryDisk does so while one archive works, and the other may not.
func (s story) loseEveryDisk() {
	works := s.IntN(2)
	s.archives[1-works].Down.Store(s.IntN(2) == 0)
	time.Sleep(time.Second)
	s.pause(6 * time.Second)
	died := time.Now()
	since := time.Now().Add(-2 * time.Second)
	s.archives[0].Down.Store(true)
	s.archives[1].Down.Store(true)
	least := s.confirmed(func(w *write) bool { return len(s.nodes) == 1 || w.confirmed.Before(since) })
	s.stop()
	s.archives[works].Down.Store(false)

	next := s.successor(len(s.nodes), s.archives[works])
	origin := must.Get(next.recover(archiver.Order{Mode: archivelog.Restore, Died: died.Add(time.Duration(s.skew.Load()))}))(s.t)
	next.start()
	s.judge(next, s.vouched())
	s.judge(next, least)
	if !origin.Current || origin.From == 0 || !next.serving()[0].Log().Origin().Time.Equal(origin.Time) {
		s.t.Errorf("the recovery says %+v, and the node %+v", origin, next.serving()[0].Log().Origin())
	}
}

// replaceWhileRunning wants all that the first cluster ever confirms to be in the second.
func (s story) replaceWhileRunning() {
	next := s.successor(len(s.nodes), s.archives...)
	s.archives[s.IntN(2)].Delay.Store(s.Int64N(int64(time.Second)))
	must.Get(next.recover(archiver.Order{Mode: archivelog.Force}))(s.t)
	s.expectRefusal(archivelog.ErrSuperseded)
	s.stop()
	next.start()
	s.judge(next, s.vouched())
	if len(s.nodes) == 1 {
		s.judge(next, s.confirmed(func(w *write) bool { return !w.alarmed }))
	}
	next.awaitArchived()

	// The first never serves again, even if no archive can tell it why.
	for _, a := range s.archives {
		a.Down.Store(true)
	}
	for _, n := range s.nodes {
		n.launch()
	}
	s.expectRefusal(archivelog.ErrSuperseded)
}
