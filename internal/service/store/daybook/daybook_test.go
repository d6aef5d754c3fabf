package daybook

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store/replica"
)

type spool map[string][]byte

func (s spool) apply(changes ...replica.Change) {
	for _, c := range changes {
		switch {
		case c.Prefix:
			maps.DeleteFunc(s, func(key string, _ []byte) bool { return strings.HasPrefix(key, c.Key) })
		case c.Delete:
			delete(s, c.Key)
		default:
			s[c.Key] = c.Value
		}
	}
}

func (s spool) read(prefix, after string, limit int) (entries []replica.Entry, _ error) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if strings.HasPrefix(key, prefix) && key > after && (limit == 0 || len(entries) < limit) {
			entries = append(entries, replica.Entry{Key: key, Value: s[key]})
		}
	}
	return entries, nil
}

const testShards = 3

// A world is a spool with a daybook, beside one in which every change was made to its key.
type world struct {
	*testing.T
	dice         *rand.Rand
	spool, plain spool
	tenures      [2]*tenure
	owners       [testShards]*tenure // nil while a shard is on its way to another
	books        [testShards]*Book
	sweeps       [][]replica.Change // that have yet to reach the spool, or may again

	revision int64
	marked   [testShards]int64 // the revision of each mark
	table    [testShards]title
	narrowed int // how often an heir has read only one tenure's pages
}

// A title is a shard's entry in the table of owners.
type title struct {
	tenure   string
	revision int64
}

type tenure struct {
	name   string
	since  int64 // the revision before it began
	groups int64
	flying []write
}

type write struct {
	*Group
	made, meant []replica.Change
	posts       []int
	handsOver   []int
}

func (w *world) newTenure() *tenure {
	return &tenure{name: fmt.Sprint(w.dice.Uint64()), since: w.revision}
}

// read is the spool's, with the revisions of the marks.
func (w *world) read(prefix, after string, limit int) ([]replica.Entry, error) {
	entries, err := w.spool.read(prefix, after, limit)
	for shard, revision := range w.marked {
		if i := slices.IndexFunc(entries, func(e replica.Entry) bool { return e.Key == markKey(shard) }); i >= 0 {
			entries[i].Revision = revision
		}
	}
	return entries, err
}

func (w *world) give(shard int) {
	heir := w.tenures[w.dice.IntN(len(w.tenures))]
	former := w.table[shard]
	w.owners[shard] = heir
	w.table[shard] = title{heir.name, w.revision}
	writers := func(_ int, after int64) ([]string, bool) { // the rule of package store
		if former.tenure == "" || after < former.revision || after <= heir.since {
			return nil, false
		}
		w.narrowed++
		return []string{former.tenure}, true
	}
	w.books[shard] = must.Get(Open(w.read, []int{shard}, writers))(w.T)[shard]
	if whole := must.Get(Open(w.read, []int{shard}, nil))(w.T)[shard]; !sameBook(w.books[shard], whole) {
		w.Fatalf("the writers' pages of shard %d lack a note that counts", shard)
	}
}

func sameBook(a, b *Book) bool {
	return a.epoch == b.epoch && a.open == b.open && reflect.DeepEqual(a.held, b.held)
}

// change draws one for a shard, whose keys will by then be as in ahead.
func (w *world) change(shard int, ahead spool) replica.Change {
	folder := fmt.Sprintf("s/%d/%d/", shard, w.dice.IntN(3))
	key := fmt.Sprint(folder, w.dice.IntN(3))
	value := fmt.Append(nil, w.dice.Uint32())
	switch w.dice.IntN(20) {
	case 0:
		return replica.Change{Key: folder, Delete: true, Prefix: true}
	case 1, 2, 3, 4, 5:
		return replica.Change{Key: key, Delete: true, Lazy: true}
	case 6:
		value = []byte{}
	case 7, 8, 9:
		value = append(value, make([]byte, maxValue-w.dice.IntN(40))...)
	}
	return replica.Change{Key: key, Value: value, Lazy: w.dice.IntN(8) > 0, Packs: w.dice.IntN(4) > 0, New: ahead[key] == nil && w.dice.IntN(4) > 0}
}

func (w *world) form(t *tenure) {
	ahead := maps.Clone(w.plain)
	for _, earlier := range t.flying {
		ahead.apply(earlier.meant...)
	}
	g := write{Group: new(Group)}
	for range w.dice.IntN(1 << w.dice.IntN(8)) {
		if shard := w.dice.IntN(testShards); w.owners[shard] == t {
			c := w.change(shard, ahead)
			ahead.apply(c)
			g.meant = append(g.meant, c)
			if taken := g.Add(w.books[shard], c); !taken {
				g.made = append(g.made, c)
			}
		}
	}
	for shard, owner := range w.owners {
		if owner == t && w.books[shard].Unposted() && w.dice.IntN(10) == 0 {
			g.made = append(g.made, g.Post(w.books[shard], w.dice.Int64N(packAbove*3/2))...)
			g.posts = append(g.posts, shard)
		}
		if owner == t && w.dice.IntN(15) == 0 {
			w.owners[shard] = nil
			g.handsOver = append(g.handsOver, shard)
		}
	}
	t.groups++
	g.made = append(g.made, g.Pages(t.name, t.groups)...)
	t.flying = append(t.flying, g)
}

func (w *world) save(t *tenure) {
	g := t.flying[0]
	t.flying = t.flying[1:]
	w.spool.apply(g.made...)
	w.plain.apply(g.meant...)
	w.revision++
	for _, shard := range g.posts {
		w.marked[shard] = w.revision
	}
	g.Saved()
	for _, shard := range g.handsOver {
		w.give(shard)
	}
}

// kill loses a tenure's groups that are in flight.
func (w *world) kill(i int) {
	dead := w.tenures[i]
	w.tenures[i] = w.newTenure()
	w.revision++
	for shard, owner := range w.owners {
		if owner == dead || slices.ContainsFunc(dead.flying, func(g write) bool { return slices.Contains(g.handsOver, shard) }) {
			w.give(shard)
		}
	}
}

func (w *world) step() {
	i := w.dice.IntN(len(w.tenures))
	switch roll := w.dice.IntN(30); {
	case roll == 0:
		w.kill(i)
	case roll < 3:
		w.sweeps = append(w.sweeps, must.Get(Sweep(w.spool.read))(w.T))
	case roll < 7 && w.sweeps != nil:
		w.spool.apply(w.sweeps[w.dice.IntN(len(w.sweeps))]...)
	case roll < 20 && len(w.tenures[i].flying) > 0:
		w.save(w.tenures[i])
	default:
		w.form(w.tenures[i])
	}
}

func (w *world) compare(shard int) {
	prefix := fmt.Sprintf("s/%d/", shard)
	key := fmt.Sprint(prefix, w.dice.IntN(3), "/", w.dice.IntN(3))
	for after, limit := range map[string]int{"": 0, key: w.dice.IntN(4)} {
		got := must.Get(w.books[shard].Range(w.spool.read, prefix, after, limit))(w.T)
		want, _ := w.plain.read(prefix, after, limit)
		if !reflect.DeepEqual(got, want) {
			w.Fatalf("under %s, up to %d entries after %q differ", prefix, limit, after)
		}
	}
	if noted := w.books[shard].Get(key); noted != nil && !reflect.DeepEqual(noted, w.plain[key]) {
		w.Fatalf("%s is %.12q, and not %.12q", key, noted, w.plain[key])
	}
}

func TestOwnersReadWhatWasSavedThroughDeathsHandOversAndLateSweeps(t *testing.T) {
	narrowed := 0
	defer func() {
		if narrowed == 0 {
			t.Error("no heir has read only its predecessor's pages")
		}
	}()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &world{T: t, dice: rand.New(rand.NewPCG(seed, 0)), spool: spool{}, plain: spool{}}
			w.tenures = [...]*tenure{w.newTenure(), w.newTenure()}
			for shard := range testShards {
				w.give(shard)
			}
			for range 300 {
				w.step()
				w.compare(w.dice.IntN(testShards))
			}
			narrowed += w.narrowed

			// In the end no copy is left of anything that is deleted.
			for shard := range testShards {
				w.give(shard)
				var g Group
				all := replica.Change{Key: fmt.Sprintf("s/%d/", shard), Delete: true, Prefix: true}
				g.Add(w.books[shard], all)
				w.spool.apply(all)
				if w.books[shard].Unposted() {
					w.spool.apply(g.Post(w.books[shard], packAbove)...)
				}
			}
			w.spool.apply(must.Get(Sweep(w.spool.read))(t)...)
			w.spool.apply(replica.Change{Key: markSpace, Delete: true, Prefix: true})
			if len(w.spool) > 0 {
				t.Errorf("the spool is left with %q", slices.Sorted(maps.Keys(w.spool)))
			}
		})
	}
}

// restore puts a backup of the spool in its place.
func (w *world) restore() {
	t := NewTrimmer()
	var wanted []replica.Entry
	for key, value := range w.spool {
		if t.Wants(key) {
			wanted = append(wanted, replica.Entry{Key: key, Value: value})
			t.See(wanted[len(wanted)-1])
		}
	}
	noted := map[string]bool{}
	for _, e := range wanted {
		e.Value = t.Trim(e)
		w.spool.apply(replica.Change{Key: e.Key, Value: e.Value, Delete: e.Value == nil})
		notes, _ := parsePage(e, everyNote) // a mark has none
		for _, n := range notes {
			if noted[n.key] || n.value != nil && !bytes.Equal(n.value, w.plain[n.key]) {
				w.Fatalf("the backup has an outdated note of %s", n.key)
			}
			noted[n.key] = true
		}
	}
	w.sweeps = nil
	for shard := range testShards { // a restore keeps no order
		w.marked[shard] = w.revision + 1 + w.dice.Int64N(testShards)
		w.table[shard].revision = w.revision + 1 + w.dice.Int64N(testShards)
	}
	w.revision += testShards
	w.tenures = [...]*tenure{w.newTenure(), w.newTenure()}
	w.revision++
	for shard := range testShards {
		w.give(shard)
		w.compare(shard)
	}
}

func TestABackupHasEveryNoteThatCountsAndNoOther(t *testing.T) {
	for seed := range uint64(20) {
		w := &world{T: t, dice: rand.New(rand.NewPCG(seed, 0)), spool: spool{}, plain: spool{}}
		for step := range 301 {
			if step%60 == 0 {
				w.restore()
			}
			w.step()
		}
	}
}

func TestAValueThatComesAndGoesCostsNoKey(t *testing.T) {
	b := newBook(0)
	for _, c := range []replica.Change{{Key: "k", Value: []byte("1"), Lazy: true, New: true}, {Key: "k", Delete: true}} {
		if taken := new(Group).Add(b, c); !taken {
			t.Errorf("%+v goes to its key", c)
		}
	}
}

func TestALostSheetCostsOnlyItsOwnValuesAndLeavesNoneBehind(t *testing.T) {
	const values = 1000
	s := spool{}
	b := newBook(0)
	for i := range values {
		new(Group).Add(b, replica.Change{Key: fmt.Sprint("s/", i), Value: make([]byte, 150), Lazy: true, Packs: true})
	}
	s.apply(new(Group).Post(b, packAbove)...)
	lost := must.Get(parsePage(replica.Entry{Value: s[sheetKey(0, 3)]}, everyNote))(t)
	delete(s, sheetKey(0, 3))

	b = must.Get(Open(s.read, []int{0}, nil))(t)[0]
	if left := must.Get(b.Range(s.read, "s/", "", 0))(t); len(left)+len(lost) != values || len(lost) == 0 || len(s) > values/50 {
		t.Errorf("%d are left in %d keys, and %d lost", len(left), len(s), len(lost))
	}
	new(Group).Add(b, replica.Change{Key: "s/", Delete: true, Prefix: true})
	s.apply(new(Group).Post(b, 0)...)
	if len(s) != 1 {
		t.Errorf("more than its mark is left: %q", slices.Sorted(maps.Keys(s)))
	}
}

func TestAFullBookTakesNoMoreAndItsPagesAreSmall(t *testing.T) {
	b := newBook(0)
	var g Group
	for i := range 2 * maxHeld / maxValue {
		g.Add(b, replica.Change{Key: fmt.Sprintf("%064d", i), Value: make([]byte, maxValue-i), Lazy: true})
	}
	if size := replica.Size(g.Post(b, 0)); size < maxHeld || size > maxHeld+2*maxValue {
		t.Errorf("posting takes %d bytes", size)
	}
	for _, page := range g.Pages("T", 1) {
		if size := replica.Size([]replica.Change{page}); size > pageSize+maxValue+1<<10 {
			t.Errorf("a page has %d bytes", size)
		}
	}
}

func samplePage() []byte {
	return (&note{59, 300, "gone", nil, false}).append((&note{7, 2, "key", []byte("value"), true}).append(nil))
}

func TestADaybookOfEveryLevelIsRead(t *testing.T) {
	sheet := (&note{7, 1, "packed", []byte("earlier"), true}).append(nil)
	create := func() spool { return spool{sheetKey(7, 0): sheet, markKey(7): {2}, pageKey("T", 1, 0): samplePage()} }
	for _, sample := range golden.Values(t, "daybook", replica.SpoolFormat, create) {
		books := must.Get(Open(sample.read, []int{7, 59}, nil))(t)
		if string(books[7].Get("key")) != "value" || string(books[7].Get("packed")) != "earlier" || books[59].Get("gone") != nil || books[59].epoch != 301 {
			t.Errorf("read %+v and %+v", books[7], books[59])
		}
	}
}

func FuzzPage(f *testing.F) {
	f.Add(samplePage())
	f.Fuzz(func(t *testing.T, page []byte) {
		notes, _ := parsePage(replica.Entry{Value: page}, everyNote)
		var again []byte
		for _, n := range notes {
			again = n.append(again)
		}
		if read := must.Get(parsePage(replica.Entry{Value: bytes.Clone(again)}, everyNote))(t); !reflect.DeepEqual(read, notes) {
			t.Error("its notes have changed")
		}
	})
}

// BenchmarkOpen has one heir take ten shards of a cell of 100,000 sessions, 20 s into a surge.
func BenchmarkOpen(b *testing.B) {
	s := spool{}
	var g Group
	for shard := range limits.Shards {
		book := newBook(shard)
		change := func(i, size int) replica.Change {
			return replica.Change{Key: fmt.Sprintf("s/%02d/%032x/s", shard, i), Value: make([]byte, size), Lazy: true, Packs: true}
		}
		for i := range 5000 {
			new(Group).Add(book, change(i, 32))
		}
		s.apply(new(Group).Post(book, packAbove)...)
		for i := range 2500 {
			g.Add(book, change(i%500, 200))
		}
	}
	s.apply(g.Pages("T", 1)...)
	all, _ := s.read("", "", 0)
	read := func(prefix, after string, limit int) ([]replica.Entry, error) {
		byKey := func(e replica.Entry, key string) int { return strings.Compare(e.Key, key) }
		from, _ := slices.BinarySearchFunc(all, max(prefix, after+"\x00"), byKey)
		to, _ := slices.BinarySearchFunc(all, prefix+"\xff", byKey)
		return all[from:min(to, from+cmp.Or(limit, to))], nil
	}
	for b.Loop() {
		must.Get(Open(read, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, nil))(b)
	}
}
