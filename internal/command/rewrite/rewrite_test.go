package rewrite

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/vault"
)

// layDown makes sessions of every shape. Each has a head.
func layDown() *Memory {
	random := rand.New(rand.NewPCG(1, 2))
	m := NewMemory()
	put := func(key, value string) { m.Put(store.Entry{Key: key, Value: []byte(value)}) }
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

// mark would show it if any record were changed twice, or not at all.
func mark(s *Stored) error {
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

func TestEachSessionIsChangedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		each          func(*Rewrite, func(*Stored) error) error
		states, tombs int
	}{
		"ending":   {(*Rewrite).EndEachSession, 0, 180},
		"going on": {(*Rewrite).EachSession, 40, 150},
	} {
		w := &Rewrite{Spool: layDown()}
		must.Succeed(t, c.each(w, mark))
		tombs := len(w.Spool.Page(tombSpace, "", 0))
		for e := range w.Spool.Scan(vault.Space) {
			tombs += len(must.Get(vault.Parse(e))(t).Sessions)
		}
		count := map[string]int{}
		for _, table := range []string{"head", "log"} {
			for r := range w.Table(table) {
				count[table]++
				count["later"] += bytes.Count(r.Value, []byte("later"))
				if bytes.Count(r.Value, []byte("!")) != 1 || bytes.HasPrefix(r.Value, []byte("goes")) {
					t.Errorf("%s: %x has %s as %q", name, r.Session, r.Key, r.Value)
				}
			}
		}
		if states := len(w.Spool.Page(stateSpace, "", 0)); count["head"] != 180 || count["later"] != 6 || tombs != c.tombs || states != c.states {
			t.Errorf("%s: there are %v, %d tombs and %d states", name, count, tombs, states)
		}
	}
}

// A service that is no newsroom has no steps of its own.
func TestOnlyTheSessionsOfLevelsOneAndTwoEnd(t *testing.T) {
	for level := 1; level <= replica.SpoolFormat.Newest; level++ {
		w := &Rewrite{Spool: layDown(), From: level}
		heads := func() (all []Record) {
			for r := range w.Table("head") {
				all = append(all, r)
			}
			return all
		}
		before := heads()
		must.Succeed(t, w.Convert())
		if goOn := len(w.Spool.Page(stateSpace, "", 0)) > 0; goOn != (level > 2) || !reflect.DeepEqual(heads(), before) {
			t.Errorf("from level %d, records have changed, or sessions go on: %t", level, goOn)
		}
	}
}
