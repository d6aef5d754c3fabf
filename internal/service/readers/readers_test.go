package readers

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/sim"
)

// A world is one reader, and the table that serves it.
type world struct {
	*sim.World
	t      testing.TB
	source *session.Source
	table  *Table
	spent  map[int]bool
	heard  []arrival
	says   []byte // as its greeting
}

type arrival struct {
	at      time.Time
	message []byte
}

func newTable(memory int, revocations uint32, send func([]session.Reply, time.Duration)) *Table {
	config := session.IntakeConfig{Capacity: 64, Revocations: revocations}
	protocol := session.NewReaderConfig(config, func() time.Duration { return 20 * time.Millisecond })
	return New(Config{Protocol: protocol, Memory: memory, Send: send})
}

func sendNothing([]session.Reply, time.Duration) {}

func newWorld(t testing.TB, seed uint64) *world { return newWorldOf(t, seed, false) }

func newWorldOf(t testing.TB, seed uint64, noBallast bool) *world {
	w := &world{t: t, spent: map[int]bool{}, says: []byte(session.Greeting)}
	w.World = sim.New(sim.Newsday(), rand.New(rand.NewPCG(seed, 0)), w)
	w.loseTable()
	random := w.NewRand()
	c := cloak.New(w.Now, cloak.Config{Mint: &w.Mint, Rand: random})
	w.source = session.NewSource(w.Now, session.SourceConfig{Service: sim.ServiceKey, Blocks: c.Blocks, Pacer: c.Pacer, Rand: random, Reader: true, NoBallast: noBallast})
	c.Cover(w.source)
	w.SetSource(end{w.source, c, w})
	return w
}

func (w *world) loseTable() {
	w.table = newTable(1<<20, w.Revocations, func(replies []session.Reply, _ time.Duration) {
		for _, r := range replies {
			block := sim.Number(&r.Block)
			if w.spent[block] {
				w.t.Errorf("block %d is spent twice", block)
			}
			w.spent[block] = true
			w.Fire(block, r.Message)
		}
	})
}

func give(table *Table, now time.Time, view *sim.View, revocations uint32, message []byte) {
	p, err := session.ParseReader(message)
	if err == nil && !table.Receive(now, view, p) {
		_, key := sim.KeyAfter(revocations)
		table.Open(now, view, key, p)
	}
}

func (w *world) Reach(message []byte, duplicate bool) {
	w.heard = append(w.heard, arrival{w.Now, slices.Clone(message)})
	give(w.table, w.Now, w.View, w.Revocations, message)
	w.Flush()
}

func (w *world) Flush() {
	for w.table.Advance(w.Now, w.View) {
	}
	w.WakeIntake(w.table.Deadline())
}

func (w *world) run(d time.Duration) {
	for end := w.Now.Add(d); w.Advance(end); {
	}
}

type end struct {
	*session.Source
	*cloak.Cloak
	w *world
}

func (e end) Save(now time.Time) {
	if e.Welcomed() && !e.Streams.Used() {
		must.Succeed(e.w.t, must.Get(e.Streams.Open(false))(e.w.t).Write(e.w.says))
	}
	e.Flush(now).Saved()
}

func (e end) Left(now time.Time, holds time.Duration) {
	e.Departed(session.Departure{Number: e.LastNumber(), At: now, Holds: holds})
}

// checkServed has every block die, and sees that the reader is shown a new stock.
func (w *world) checkServed(seed uint64) {
	w.t.Helper()
	w.Crash(1, w.Rand.Perm(w.Relays), time.Second, 5*time.Second)
	w.run(10 * time.Minute)
	if s := w.source; s.Cause() != session.Running || !s.Established() || !s.Streams.Idle() || s.Stock() < 48 {
		w.t.Errorf("seed %d: %v, established %v, idle %v, with %d blocks", seed, s.Cause(), s.Established(), s.Streams.Idle(), s.Stock())
	}
}

func TestAReaderOutlivesItsNodeAtAnyMomentAndNoBlockIsSpentTwice(t *testing.T) {
	for seed := range uint64(150) {
		w := newWorld(t, seed)
		for range 12 { // through the opening
			w.run(w.Exponential(2 * time.Second))
			w.loseTable()
		}
		w.run(2 * time.Minute)
		w.Crash(2, w.Rand.Perm(w.Relays)[:45], time.Second, 5*time.Second)
		stale := w.table
		for range 12 { // and through first aid, which offers blocks again
			w.loseTable()
			w.run(w.Exponential(15 * time.Second))
		}
		w.table = stale // the shard has come back to a node that had it
		w.checkServed(seed)
	}
}

func TestAReaderOutlivesChangesOfKeysAndARevocation(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		w.RotateKeys()
		w.run(time.Hour)
		for range 10 {
			w.run(w.Exponential(10 * time.Second))
			w.loseTable()
		}
		w.checkServed(seed)
		w.Revocations++
		w.loseTable()
		w.Publish()
		w.run(2 * time.Minute)
		w.checkServed(seed)
	}
}

func TestBallastChangesNoPacket(t *testing.T) {
	for seed := range uint64(20) {
		live := func(noBallast bool) *world {
			w := newWorldOf(t, seed, noBallast)
			w.RotateKeys()
			for _, lost := range []int{10, 45} {
				w.run(20 * time.Minute)
				w.Crash(1, w.Rand.Perm(w.Relays)[:lost], time.Second, time.Minute)
				w.Crash(sim.GatewayTier, []int{w.Own[0].Place}, time.Second, 25*time.Second)
				w.loseTable()
			}
			w.run(20 * time.Minute)
			w.checkServed(seed)
			return w
		}
		with := live(false)
		without := live(true)
		alike := func(a, b arrival) bool { return a.at.Equal(b.at) && len(a.message) == len(b.message) }
		if !slices.EqualFunc(with.heard, without.heard, alike) || len(with.spent) != len(without.spent) {
			t.Errorf("seed %d: %d packets and %d replies with ballast differ from %d and %d without", seed, len(with.heard), len(with.spent), len(without.heard), len(without.spent))
		}
		made := len(without.Mint.Specs)
		if all := len(with.Mint.Specs); made > all*2/3 {
			t.Errorf("seed %d: %d blocks of %d were made all the same", seed, made, all)
		}
	}
}

func TestAReaderCanMakeTheTableKeepNoBytes(t *testing.T) {
	w := newWorld(t, 1)
	w.says = make([]byte, 200<<10)
	w.run(time.Minute)
	for range 20 {
		must.Succeed(t, must.Get(w.source.Streams.Open(true))(t).Write(w.says))
	}
	w.FlushSource()
	w.run(time.Minute)
	for _, s := range w.source.Streams.Streams() {
		if s.Status().Acked > 0 {
			t.Errorf("stream %d is acknowledged", s.ID())
		}
	}
	if counts := w.table.Counts(); counts.Readers != 1 || counts.Memory > 10<<10 {
		t.Errorf("%+v", counts)
	}
}

// A recording is all that a table heard of some readers, in order.
type recording struct {
	view     *sim.View
	arrivals []arrival
}

func record(t testing.TB, readers int, length time.Duration) (r recording) {
	for seed := range uint64(readers) {
		w := newWorld(t, seed)
		w.run(length)
		r.view = w.View
		r.arrivals = append(r.arrivals, w.heard...)
	}
	slices.SortFunc(r.arrivals, func(a, b arrival) int { return a.at.Compare(b.at) })
	return r
}

func (r recording) play(table *Table, from, to, shift time.Duration, each func()) {
	for _, a := range r.arrivals {
		if since := a.at.Sub(sim.Genesis); since >= from && since < to {
			for table.Advance(a.at.Add(shift), r.view) {
			}
			give(table, a.at.Add(shift), r.view, 0, slices.Clone(a.message))
			each()
		}
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestMemoryIsCountedTrulyAndGivenBack(t *testing.T) {
	const readers = 300
	r := record(t, readers, 3*time.Minute)
	table := newTable(1<<30, 0, sendNothing)
	before := liveHeap()
	from := time.Duration(0)
	for _, stage := range []struct {
		to   time.Duration
		most int
	}{{3 * time.Second, 12 << 10}, {20 * time.Second, 12 << 10}, {3 * time.Minute, 4 << 10}} {
		r.play(table, from, stage.to, 0, func() {})
		from = stage.to
		taken := (liveHeap() - before) / readers
		counted := table.Counts().Memory / readers
		t.Logf("after %v, each takes %d bytes, and counts as %d", stage.to, taken, counted)
		if taken > counted*9/8 || counted > stage.most {
			t.Fail()
		}
	}
	for table.Advance(sim.Genesis.Add(from+ForgetAfter), r.view) {
	}
	if counts := table.Counts(); counts != (Counts{}) {
		t.Errorf("once all have left: %+v", counts)
	}
	runtime.KeepAlive(r)
}

func TestAFloodKeepsToTheMemoryAndPushesOutNoEarlierReader(t *testing.T) {
	const memory = 400 << 10
	table := newTable(memory, 0, sendNothing)
	record(t, 20, 3*time.Minute).play(table, 0, time.Hour, 0, func() {})
	var earlier []session.ID
	for id := range table.entries {
		earlier = append(earlier, id)
	}
	record(t, 400, 15*time.Second).play(table, 0, time.Hour, 3*time.Minute, func() {
		if table.Counts().Memory > memory {
			t.Fatalf("%+v", table.Counts())
		}
	})
	lost := slices.ContainsFunc(earlier, func(id session.ID) bool { return table.entries[id] == nil })
	if len(earlier) != 20 || lost || table.Counts().Evicted < 300 {
		t.Errorf("of %d earlier readers some are lost: %v; %+v", len(earlier), lost, table.Counts())
	}
	table.Keep(func(id session.ID) bool { return id == earlier[0] })
	if table.Counts().Readers != 1 || table.overflow.Len() > 0 {
		t.Errorf("%+v", table.Counts())
	}
}

func TestGoldenHelloAndProbeEachOpenAReader(t *testing.T) {
	r := record(t, 1, 3*time.Minute)
	protocol := version.Format{Oldest: 4, Newest: 4} // the session protocol's
	create := func() [][]byte { return [][]byte{r.arrivals[0].message, r.arrivals[len(r.arrivals)-1].message} }
	for _, message := range slices.Concat(golden.Values(t, "reader", protocol, create)...) {
		table := newTable(1<<20, 0, sendNothing)
		give(table, sim.Genesis, r.view, 0, message)
		if table.Counts().Readers != 1 {
			t.Errorf("a packet of %d bytes is not taken", len(message))
		}
	}
}

func FuzzPacket(f *testing.F) {
	r := record(f, 1, 2*time.Minute)
	for _, a := range r.arrivals {
		f.Add(a.message)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		table := newTable(1<<20, 0, sendNothing)
		give(table, sim.Genesis, r.view, 0, message)
		for table.Advance(sim.Genesis.Add(time.Minute), r.view) {
		}
		if counts := table.Counts(); counts.Memory > 12<<10 {
			t.Errorf("%+v", counts)
		}
	})
}

func BenchmarkReader(b *testing.B) {
	const readers = 200
	r := record(b, readers, 13*time.Minute)
	for name, span := range map[string][3]time.Duration{
		"opening":            {0, 0, 30 * time.Second},
		"ten quiet minutes":  {0, 3 * time.Minute, 13 * time.Minute},
		"the same, taken up": {3 * time.Minute, 3 * time.Minute, 13 * time.Minute},
	} {
		b.Run(name, func(b *testing.B) {
			var took time.Duration
			for b.Loop() {
				table := newTable(1<<30, 0, sendNothing)
				r.play(table, span[0], span[1], 0, func() {})
				began := time.Now()
				r.play(table, span[1], span[2], 0, func() {})
				took += time.Since(began)
			}
			b.ReportMetric(float64(took.Microseconds())/readers/float64(b.N), "µs/reader")
		})
	}
}
