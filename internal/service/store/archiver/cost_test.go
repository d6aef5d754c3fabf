package archiver_test

import (
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/storetest"
)

// The requests show a provider nothing of the writes, and what is deleted is soon in no object.
func TestAQuietLogKeepsItsBeatAndErases(t *testing.T) {
	virtual.Test(t, testAQuietLogKeepsItsBeatAndErases)
}

func testAQuietLogKeepsItsBeatAndErases(t *testing.T) {
	c := newCell(t, 1, twoArchives()[:1])
	a := c.archives[0]
	s := c.serving()[0]
	must.Succeed(t, s.Swap(patient(t), store.Change{Key: "secret", Value: []byte{1}}, 0))
	c.skew.Add(int64(archivelog.SnapshotEvery))
	time.Sleep(5 * time.Second)
	must.Succeed(t, s.Swap(patient(t), store.Change{Key: "secret", Delete: true}, must.Get(s.Get(patient(t), "secret"))(t).Revision))
	if !c.logHas("secret") {
		t.Fatal("the test cannot see into the log")
	}

	const minute = 60
	puts := a.Puts.Load()
	bytes := a.BytesPut.Load()
	time.Sleep(minute * time.Second)
	idlePuts := a.Puts.Load() - puts
	idleBytes := a.BytesPut.Load() - bytes
	c.write()
	time.Sleep(minute * time.Second)
	if a.Puts.Load()-puts != 2*idlePuts || a.BytesPut.Load()-bytes != 2*idleBytes || idlePuts != minute {
		t.Errorf("an idle minute has %d puts of %d bytes, and with a busy one %d of %d", idlePuts, idleBytes, a.Puts.Load()-puts, a.BytesPut.Load()-bytes)
	}

	c.skew.Add(int64(archivelog.SnapshotEvery))
	time.Sleep(10 * time.Second)
	if c.logHas("secret") || len(a.Objects()) > 12 {
		t.Errorf("after the next snapshot the archive has %d objects", len(a.Objects()))
	}
}

func (c *cell) logHas(key string) bool {
	keys := must.Get(c.nodes[0].cfg.LogKeys())(c.t)
	for name, body := range c.archives[0].Objects() {
		for _, o := range keys.Listing([]string{strings.TrimPrefix(name, keys.Folder())}).Objects {
			_, changes, err := keys.Open(secret, archivelog.Part{Object: o, Body: body})
			must.Succeed(c.t, err)
			for _, change := range changes {
				if strings.HasSuffix(string(change.Key), key) {
					return true
				}
			}
		}
	}
	return false
}

func TestALoneNodeWaitsForTheBeatOnlyIfAProviderCouldSeeAnEarlyOne(t *testing.T) {
	virtual.Test(t, testALoneNodeWaitsForTheBeatOnlyIfAProviderCouldSeeAnEarlyOne)
}

func testALoneNodeWaitsForTheBeatOnlyIfAProviderCouldSeeAnEarlyOne(t *testing.T) {
	meanWait := func(archives ...*storetest.Archive) time.Duration {
		const writes = 20
		s := newCell(t, 1, archives).serving()[0]
		var total time.Duration
		for i := range writes {
			time.Sleep(time.Second + time.Duration(i)*37*time.Millisecond)
			began := time.Now()
			must.Succeed(t, s.Swap(patient(t), store.Change{Key: strings.Repeat("k", i+1), Value: []byte{1}}, 0))
			total += time.Since(began)
		}
		return total / writes
	}
	local := meanWait(&storetest.Archive{IsLocal: true})
	remote := meanWait(&storetest.Archive{IsLocal: true}, &storetest.Archive{})
	if local > 60*time.Millisecond || remote < 300*time.Millisecond || remote > archivelog.BeatEvery {
		t.Errorf("a write waits %v for a local archive, and %v if one is remote", local, remote)
	}
}

func TestALoneNodesReadingWaitsOnlyForTheChangesBeforeIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a := &storetest.Archive{}
		c := newCell(t, 1, []*storetest.Archive{a})
		n := c.nodes[0]
		eventually(t, "it has a shard", func() bool { return n.shards[0].Load() != nil })
		commit := func(changes []store.Change) <-chan error {
			done := make(chan error, 1)
			must.Succeed(t, n.shards[0].Load().Commit(changes, func(err error) { done <- err }))
			return done
		}
		for i := range 5 {
			puts := a.Puts.Load()
			commit(changesOf(0, i+1))
			time.Sleep(100 * time.Millisecond) // so that the two are saved apart
			must.Succeed(t, <-commit(nil))
			if a.Puts.Load() == puts {
				t.Fatal("a reading was confirmed before the archive had the change that it may have seen")
			}
			puts = a.Puts.Load()
			settling := n.store.Load().Settling()
			must.Succeed(t, <-commit(nil))
			if a.Puts.Load() > puts || n.store.Load().Settling() != settling {
				t.Fatal("a reading waited for the next beat, or passed for a save")
			}
		}
	})
}
