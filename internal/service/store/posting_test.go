package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/limits"
	"example.org/wick/internal/service/store/replica"
)

func lazily(sh *Shard, value string) Change {
	return Change{Key: fmt.Sprint("lazy/", sh.Index), Value: []byte(value), Lazy: true}
}

func (n *testNode) keysUnder(t *testing.T, prefix string) []Entry {
	entries, _, err := n.Range(patient(t), prefix, "", 0)
	must.Succeed(t, err)
	return entries
}

func TestAnHeirPostsWhatItInheritsAndItsFormerOwnerNothing(t *testing.T) {
	virtual.Test(t, testAnHeirPostsWhatItInheritsAndItsFormerOwnerNothing)
}

func testAnHeirPostsWhatItInheritsAndItsFormerOwnerNothing(t *testing.T) {
	configs := create(t, 3)
	nodes := start(t, configs...)
	nodes[2].halt()
	eventually(t, "two to have all", func() bool { return len(nodes[0].shards()) == Shards/2 && len(nodes[1].shards()) == Shards/2 })
	saveAll := func(change func(*Shard) Change) {
		var outcomes []<-chan error
		for _, n := range nodes {
			for _, sh := range n.shards() {
				outcomes = append(outcomes, startSaving(sh, change(sh)))
			}
		}
		for _, saved := range outcomes {
			must.Succeed(t, <-saved)
		}
	}
	saveAll(func(sh *Shard) Change { return lazily(sh, "old") })
	lastDue := time.Now().Add(limits.PostEvery + time.Second)
	nodes[2] = start(t, configs[2])[0]
	overwritten := map[string]bool{}
	eventually(t, "the hand-overs", func() bool {
		for _, sh := range nodes[2].shards() {
			change := lazily(sh, "new")
			if overwritten[change.Key] {
				continue
			}
			if e := must.Get(sh.Get(change.Key))(t); string(e.Value) != "old" {
				t.Errorf("the heir reads %q", e.Value)
			}
			change.Lazy = false
			must.Succeed(t, save(sh, change))
			overwritten[change.Key] = true
		}
		return len(overwritten) == Shards/3
	})
	eventually(t, "every page to go", func() bool { return time.Now().After(lastDue) && len(nodes[0].keysUnder(t, "j/p/")) == 0 })
	posted := nodes[0].keysUnder(t, "lazy/")
	for _, e := range posted {
		if overwritten[e.Key] != (string(e.Value) == "new") {
			t.Errorf("%s is %q", e.Key, e.Value)
		}
	}
	if len(posted) != Shards {
		t.Errorf("%d keys were posted", len(posted))
	}
}

func TestABackupAndASalvageHaveWhatIsNotYetPosted(t *testing.T) {
	virtual.Test(t, testABackupAndASalvageHaveWhatIsNotYetPosted)
}

func testABackupAndASalvageHaveWhatIsNotYetPosted(t *testing.T) {
	cfg := create(t, 1)[0]
	n := start(t, cfg)[0]
	sh := n.anyShard(t)
	change := lazily(sh, "saved")
	must.Succeed(t, save(sh, change))
	admin := must.Get(replica.NewAdmin(cfg))(t)
	defer admin.Close()
	var backup, salvaged bytes.Buffer
	must.Succeed(t, admin.Backup(patient(t), &backup))
	n.Close() // first, so that it posts nothing as it stops
	n.halt()
	must.Succeed(t, replica.Salvage(patient(t), cfg, &salvaged, nil))

	for name, from := range map[string]*bytes.Buffer{"backup": &backup, "salvage": &salvaged} {
		cfg.Dir = t.TempDir()
		must.Succeed(t, replica.Restore(patient(t), cfg, from))
		n = start(t, cfg)[0]
		if e := must.Get(n.anyShard(t).Get(change.Key))(t); string(e.Value) != "saved" {
			t.Errorf("the %s has %q", name, e.Value)
		}
		n.halt()
	}
}

// The first heir reads only the dead node's pages. The second must read those too, though it inherits from another.
func TestANoteOutlastsTwoOwnersThatNeverPostIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes := start(t, create(t, 5)...)
		all := func() (shards []*Shard) {
			eventually(t, "equal shares", func() bool {
				shards = nil
				for _, n := range nodes {
					owned := n.shards()
					if len(owned) != Shards/len(nodes) {
						return false
					}
					shards = append(shards, owned...)
				}
				return true
			})
			return shards
		}
		saveAll := func(value string) {
			var outcomes []<-chan error
			for _, sh := range all() {
				outcomes = append(outcomes, startSaving(sh, lazily(sh, value)))
			}
			for _, saved := range outcomes {
				must.Succeed(t, <-saved)
			}
		}
		saveAll("posted")
		time.Sleep(limits.PostEvery + time.Second)
		saveAll("noted")
		for range 2 {
			nodes[0].Close() // first, so that it posts nothing as it stops
			nodes[0].halt()
			nodes = nodes[1:]
			for _, sh := range all() {
				if e := must.Get(sh.Get(lazily(sh, "").Key))(t); string(e.Value) != "noted" {
					t.Errorf("with %d nodes left, shard %d has %q", len(nodes), sh.Index, e.Value)
				}
			}
		}
	})
}
