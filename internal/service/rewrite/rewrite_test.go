package rewrite

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/vault"
)

const testBatch = 2000

var errKilled = errors.New("killed")

// A dying spool makes so many commits. The last is saved, and its node never hears so.
type dying struct {
	*Memory
	left    int
	largest int
}

func (d *dying) Commit(revision int64, changes []store.Change) error {
	keys := map[string]bool{}
	for _, c := range changes {
		if keys[c.Key] {
			return fmt.Errorf("etcd takes no key twice in a commit: %s", c.Key)
		}
		keys[c.Key] = true
	}
	d.largest = max(d.largest, store.Size(changes))
	err := d.Memory.Commit(revision, changes)
	d.left--
	if d.left == 0 {
		return errKilled
	}
	return err
}

// layDown makes sessions of every shape. Each has a head, and some have more records than one commit takes.
func layDown() *Memory {
	random := rand.New(rand.NewPCG(1, 2))
	m := NewMemory()
	put := func(key, value string) { m.Put(store.Entry{Key: key, Value: []byte(value)}) }
	put(replica.ConvertKey, string(replica.ConvertNote(4)))
	vaults := map[string]*vault.Vault{}
	for i := range 240 {
		id := ID{byte(random.Uint32()), byte(i)}
		head := fmt.Sprint([]string{"plain", "plain", "grows", "goes"}[i/6%4], " ", i)
		if i%6 < 2 {
			put(recordKey(id, "head/"), head)
		} else {
			last := vault.Last(id)
			if vaults[last.Key] == nil {
				vaults[last.Key] = &last
			}
			records := []vault.Record{{Key: "head/", Value: []byte(head)}, {Key: "log/0", Value: make([]byte, 300)}}
			vaults[last.Key].Add(vault.Session{ID: id, Tomb: []byte{1}, Records: records})
		}
		switch {
		case i%6 == 0:
			put(statePrefix(id)+"k", "secrets")
		case i%6 == 1:
			put(tombKey(id), "\x01")
		case i%30 == 2: // as a salvage may leave it
			put(recordKey(id, "head/"), head+" later")
		}
		for page := range 60 {
			if i%120 == 0 {
				put(recordKey(id, fmt.Sprint("log/", page)), strings.Repeat("x", 400))
			}
		}
	}
	for _, v := range vaults {
		for _, c := range v.Changes() {
			put(c.Key, string(c.Value))
		}
	}
	return m
}

// marking would show it if any record were changed twice, or not at all.
var marking = Conversion{Level: 5, Run: func(w *Rewrite) error {
	mark := func(s *Stored) error {
		head := string(s.Get("head/"))
		for _, key := range append(s.Keys("head/"), s.Keys("log/")...) {
			s.Put(key, append(bytes.Clone(s.Get(key)), '!'))
			if strings.HasPrefix(head, "goes") {
				s.Delete(key)
			}
		}
		if strings.HasPrefix(head, "grows") {
			s.Put("chore/a", []byte("b"))
		}
		return nil
	}
	count := func() error {
		heads := 0
		for _, err := range w.Table("head") {
			if err != nil {
				return err
			}
			heads++
		}
		return w.PutEntry("heads", fmt.Append(nil, heads))
	}
	if err := w.Step("mark", func() error { return w.EachSession(mark) }); err != nil {
		return err
	}
	return w.Step("count", count)
}}

func cellOn(spool Spool) Cell {
	return Cell{Spool: spool, PackTables: []string{"head", "log"}, Batch: testBatch}
}

func contents(m *Memory) map[string]string {
	all := map[string]string{}
	for e := range m.All() {
		all[e.Key] = string(e.Value)
	}
	return all
}

func TestEachSessionIsChangedOnceAndEnded(t *testing.T) {
	spool := &dying{Memory: layDown()}
	must.Succeed(t, marking.Convert(cellOn(spool)))
	if spool.largest > (stageAbove+1)*testBatch {
		t.Errorf("a commit had %d bytes", spool.largest)
	}
	w := &Rewrite{Cell: cellOn(spool)}
	tombs := 0
	for key := range contents(spool.Memory) {
		if strings.HasPrefix(key, tombSpace) {
			tombs++
		}
		if strings.HasPrefix(key, stateSpace) || strings.HasPrefix(key, stagedSpace) || key == replica.ConvertKey {
			t.Errorf("%s is left", key)
		}
	}
	for v := range w.vaults("") {
		tombs += len(v.Sessions)
	}
	later := 0
	for _, table := range []string{"head", "log"} {
		for r := range w.Table(table) {
			later += bytes.Count(r.Value, []byte("later"))
			if bytes.Count(r.Value, []byte("!")) != 1 || bytes.HasPrefix(r.Value, []byte("goes")) {
				t.Errorf("%x has %s as %q", r.Session, r.Key, r.Value)
			}
		}
	}
	if heads := string(spool.Get(sharedSpace + "heads").Value); heads != "180" || tombs != 180 || later != 6 {
		t.Errorf("there are %s heads, %d tombs, and %d heads that were not in their vaults", heads, tombs, later)
	}
}

func TestAKillAtAnyCommitChangesNothing(t *testing.T) {
	whole := &dying{Memory: layDown()}
	must.Succeed(t, marking.Convert(cellOn(whole)))
	want := contents(whole.Memory)
	for commits := 1; commits < -whole.left; commits++ {
		m := layDown()
		for _, left := range []int{commits, 2} { // and again, soon after it has gone on
			if err := marking.Convert(cellOn(&dying{Memory: m, left: left})); !errors.Is(err, errKilled) {
				t.Fatalf("after %d commits: %v", commits, err)
			}
		}
		if m.Get(replica.ConvertKey).Value != nil {
			must.Succeed(t, marking.Convert(cellOn(m)))
		}
		if !maps.Equal(contents(m), want) {
			t.Fatalf("a kill after %d of %d commits has left other keys or values", commits, -whole.left)
		}
	}
}

// An overtaken spool has another node run before one of this node's commits.
type overtaken struct {
	*Memory
	left  int
	other func()
}

func (o *overtaken) Commit(revision int64, changes []store.Change) error {
	o.left--
	if o.left == 0 {
		o.other()
	}
	return o.Memory.Commit(revision, changes)
}

func TestANodeThatWasPausedChangesNothing(t *testing.T) {
	for commits := 1; commits < 60; commits++ {
		m := layDown()
		var left map[string]string
		paused := &overtaken{m, commits, func() {
			marking.Convert(cellOn(&dying{Memory: m, left: commits%3 + 1}))
			left = contents(m)
		}}
		if err := marking.Convert(cellOn(paused)); !errors.Is(err, store.ErrConflict) || !maps.Equal(contents(m), left) {
			t.Fatalf("a node that woke before its commit %d got %v, or changed the spool", commits, err)
		}
	}
}
