package shelf

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/storetest"
)

// A node is a shelf with four places of one byte, whose clock moves on whenever it is read.
type node struct {
	*Shelf
	cfg    Config
	others []*node
	away   atomic.Bool
	log    bytes.Buffer
}

var clock atomic.Int64

func newCell(t *testing.T, size int) (nodes []*node) {
	for range size {
		n := new(node)
		n.cfg = Config{
			Dir: t.TempDir(), Places: 4, Size: 1, Keep: time.Hour, Serves: func(id ID) bool { return id == servedID },
			Methods: new(peer.Mux), Others: n.ways, Freight: n.ways,
			Witness: func() error { return errors.New("no relay answers") },
			Now:     func() time.Time { return time.Unix(1e9+clock.Add(1), 0) },
			Log:     slog.New(slog.NewTextHandler(&n.log, nil)),
		}
		n.open(t)
		for _, other := range nodes {
			other.others = append(other.others, n)
			n.others = append(n.others, other)
		}
		nodes = append(nodes, n)
	}
	return nodes
}

// open starts the node as if another, which has the same rows, had been running all along.
func (n *node) open(t *testing.T) {
	index, _ := os.ReadFile(filepath.Join(n.cfg.Dir, "index"))
	witness := new(peer.Mux)
	listMethod.Serve(witness, func(context.Context, peer.None) ([]byte, error) { return index, nil })
	others := n.cfg.Others
	n.cfg.Others = func() []peer.Send { return []peer.Send{witness.Send} }
	n.start(t)
	n.cfg.Others = others
	n.Shelf.cfg.Others = others
}

func (n *node) start(t *testing.T) {
	n.Shelf = must.Get(Open(n.cfg))(t)
	t.Cleanup(n.Shelf.Close)
	n.away.Store(false)
}

func (n *node) ways() (ways []peer.Send) {
	for _, other := range n.others {
		ways = append(ways, func(ctx context.Context, method string, request []byte) ([]byte, error) {
			if other.away.Load() {
				return nil, errors.New("it is away")
			}
			return other.cfg.Methods.Send(ctx, method, request)
		})
	}
	return ways
}

// put shelves a letter in each place that has no dot, and waits until the others have it.
func (n *node) put(id byte, letters string) {
	row := make([][]byte, len(letters))
	for place, letter := range []byte(letters) {
		if letter != '.' {
			row[place] = []byte{letter}
		}
	}
	n.Put(ID{id}, row)
	n.flush()
}

func (n *node) flush() {
	var wg sync.WaitGroup
	n.copy(context.Background(), &wg, n.ways, time.Minute)
	wg.Wait()
}

func spell(row [][]byte) string { return strings.ReplaceAll(string(bytes.Join(row, nil)), "\x00", ".") }

func (n *node) want(t *testing.T, id byte, letters string) {
	t.Helper()
	if got := spell(n.row(ID{id}, 0, n.cfg.Places)); got != letters {
		t.Errorf("row %d is %q, and not %q", id, got, letters)
	}
}

func TestEveryNodeHasEveryRowAcrossARestart(t *testing.T) {
	cell := newCell(t, 3)
	cell[0].put(1, "ab.d")
	cell[1].put(2, "wxyz")
	cell[2].put(1, ".B")
	cell[1].Remove(ID{2})
	cell[1].flush()
	cell[1].open(t)
	cell[0].put(3, "..q") // in the row that has come free
	for _, n := range cell {
		n.open(t)
		n.want(t, 1, "aB.d")
		n.want(t, 2, "")
		n.want(t, 3, "..q.")
		if n.length != 2 {
			t.Errorf("two sessions take %d rows", n.length)
		}
	}
}

func TestRowsOutlastRestartsOnlyWhileSomeNodeRuns(t *testing.T) {
	cell := newCell(t, 3)
	cell[0].put(1, "abcd")
	for i, n := range cell {
		cell[(i+1)%3].away.Store(true)
		n.start(t)
		cell[(i+1)%3].start(t)
		n.want(t, 1, "abcd")
	}
	for _, n := range cell {
		n.sync(func() {})
		n.away.Store(true)
	}
	cell[0].start(t)
	cell[1].start(t)
	cell[0].put(1, "A") // so the last to start finds running nodes that know the session
	cell[2].start(t)
	cell[0].want(t, 1, "A...")
	cell[1].want(t, 1, "A...")
	cell[2].want(t, 1, "")
}

func TestRowsAndTheNameOutlastTheWholeCellOnlyWithAWitness(t *testing.T) {
	n := newCell(t, 1)[0]
	n.put(1, "abcd")
	name := n.Name()
	doubt := n.cfg.Witness
	n.cfg.Witness = func() error { return nil }
	n.start(t)
	n.want(t, 1, "abcd")
	if n.Name() != name {
		t.Error("the shelf has kept its rows, and not its name")
	}
	n.cfg.Witness = doubt
	n.start(t)
	n.want(t, 1, "")
	if n.Name() == name {
		t.Error("the shelf has kept its name, and not its rows")
	}
}

func TestARowIsPutTogetherFromTheLatestOfEachPlace(t *testing.T) {
	cell := newCell(t, 3)
	cell[0].put(1, "abcd")
	cell[0].away.Store(true)
	cell[2].away.Store(true)
	cell[1].put(1, "AB")
	cell[1].away.Store(true)
	cell[2].put(1, ".XY")
	cell[1].away.Store(false)
	cell[2].away.Store(false)
	var rows []string
	for row := range cell[0].Rows(t.Context(), ID{1}, 0, cell[0].cfg.Places) {
		rows = append(rows, spell(row))
	}
	if len(rows) != 3 || rows[0] != "abcd" || rows[2] != "AXYd" {
		t.Errorf("the copies are %q", rows)
	}
}

func TestAnAnswerThatIsTooLateForOneLookServesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cell := newCell(t, 2)
		cell[0].away.Store(true)
		cell[1].put(servedID[0], "abcd")
		cell[0].Shelf.cfg.Others = func() []peer.Send {
			return []peer.Send{func(ctx context.Context, method string, request []byte) ([]byte, error) {
				if !await(ctx, time.After(4*fetchTimeout)) {
					return nil, ctx.Err()
				}
				return cell[1].cfg.Methods.Send(ctx, method, request)
			}}
		}
		began := time.Now()
		for row := range cell[0].Rows(t.Context(), servedID, 0, 4) {
			if spell(row) != "" {
				t.Errorf("the first look found %q", spell(row))
			}
		}
		if took := time.Since(began); took > fetchTimeout {
			t.Errorf("it took %v", took)
		}
		time.Sleep(callTimeout)
		cell[0].want(t, servedID[0], "abcd")

		cell[1].put(servedID[0], "AB")
		cell[0].Fetch(t.Context(), servedID)
		cell[0].want(t, servedID[0], "abcd")
		time.Sleep(callTimeout)
		cell[0].want(t, servedID[0], "ABcd")
	})
}

func TestANodeThatWasAwayCatchesUp(t *testing.T) {
	cell := newCell(t, 3)
	cell[0].put(1, "abcd")
	cell[2].away.Store(true)
	cell[0].put(1, "A")
	cell[1].put(2, "wxyz")
	cell[2].away.Store(false)
	cell[0].away.Store(true)

	ctx, cancel := context.WithCancel(t.Context())
	cancel() // these nodes answer all the same
	cell[2].Put(ID{3}, [][]byte{{'q'}})
	cell[2].Run(ctx)
	cell[2].want(t, 1, "Abcd")
	cell[2].want(t, 2, "wxyz")
	cell[1].want(t, 3, "q...") // sent as it stopped
}

func TestANodeThatWasOnlyCutOffCatchesUp(t *testing.T) {
	cell := newCell(t, 2)
	cell[1].catchUpWithAll(t.Context())
	cell[0].put(1, "abc")
	cutAt := clock.Load()
	cell[1].away.Store(true)
	cell[0].put(1, "A")
	cell[0].put(2, "wxyz")
	cell[1].away.Store(false)
	cell[0].put(1, "...d") // so the row looks new

	cell[1].Missed(time.Duration(clock.Load()-cutAt) * time.Second)
	before := cell[1].CaughtUp()
	cell[1].catchUpWithAll(t.Context())
	cell[1].want(t, 1, "Abcd")
	cell[1].want(t, 2, "wxyz")
	if before || !cell[1].CaughtUp() {
		t.Errorf("caught up: %v, and then %v", before, cell[1].CaughtUp())
	}
}

// A node takes changes from the moment that it opens, and runs only once it has a view.
func TestAChangeThatComesBeforeANodeRunsHidesNoEarlierOne(t *testing.T) {
	cell := newCell(t, 2)
	cell[0].put(1, "abc")
	must.Succeed(t, os.RemoveAll(cell[1].cfg.Dir))
	cell[1].open(t)
	cell[0].put(1, "...d")

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	cell[1].Run(ctx)
	cell[1].want(t, 1, "abcd")
}

func TestANodeCatchesUpThoughItsFirstCallsFail(t *testing.T) {
	cell := newCell(t, 2)
	cell[1].away.Store(true)
	cell[0].put(1, "abcd")
	var calls atomic.Int32
	cell[1].cfg.Others = func() []peer.Send {
		return []peer.Send{func(ctx context.Context, method string, request []byte) ([]byte, error) {
			if call := calls.Add(1); call == 1 || call == 3 { // a list, and then some rows
				return nil, errors.New("it is busy")
			}
			return cell[0].cfg.Methods.Send(ctx, method, request)
		}}
	}
	cell[1].open(t)

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	var wg sync.WaitGroup
	wg.Go(func() { cell[1].Run(ctx) })
	for cell[1].read(ID{1}, 0, cell[1].cfg.Places) == nil && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	cancel()
	wg.Wait()
	cell[1].want(t, 1, "abcd")
}

func TestARowWhoseRemovalWasMissedExpires(t *testing.T) {
	n := newCell(t, 1)[0]
	n.put(1, "abcd")
	clock.Add(2 * 3600)
	n.put(2, "wxyz")
	n.sweep()
	n.want(t, 1, "")
	n.want(t, 2, "wxyz")
}

func TestADamagedShelfMendsAsItIsUsed(t *testing.T) {
	n := newCell(t, 1)[0]
	n.put(1, "abcd")
	must.Get(n.racks[0].WriteAt([]byte{0x7f}, 0))(t) // a stamp from the far future
	n.merge(ID{1}, 0, []byte{7: 2, 8: 'A'})
	n.want(t, 1, "Abcd")

	n.apply([]byte("cut short"))
	n.merge(ID{1}, 4, make([]byte, n.slotSize()))
	n.want(t, 1, "Abcd")

	n.cfg.Places = 2
	n.open(t)
	n.want(t, 1, "")

	n.racks[0].Close()
	n.put(1, "ab")
	n.sync(func() {})
	if !strings.Contains(n.log.String(), "make room") {
		t.Errorf("a disk that takes nothing logs %q", n.log.String())
	}
	n.cfg.Dir = filepath.Join(n.cfg.Dir, "rows-0")
	if _, err := Open(n.cfg); !errors.As(err, new(*os.PathError)) {
		t.Errorf("opening a shelf in a file: %v", err)
	}
}

func TestGoldenShelf(t *testing.T) {
	type files struct{ Index, Rows []byte }
	n := newCell(t, 1)[0]
	n.cfg.Now = func() time.Time { return time.Unix(2e9, 0) }
	index := filepath.Join(n.cfg.Dir, "index")
	rows := filepath.Join(n.cfg.Dir, "rows-0")
	create := func() files {
		n.put(1, "ab.d")
		return files{must.Get(os.ReadFile(index))(t), must.Get(os.ReadFile(rows))(t)}
	}
	for _, sample := range golden.Values(t, "shelf", format, create) {
		must.Succeed(t, errors.Join(os.WriteFile(index, sample.Index, 0o600), os.WriteFile(rows, sample.Rows, 0o600)))
		n.open(t)
		n.want(t, 1, "ab.d")
	}
}

// A node opens its shelf before it has the network's time.
func TestAMachineThatStartsWithASlowClockKeepsItsRows(t *testing.T) {
	n := newCell(t, 1)[0]
	n.put(1, "abcd")
	clock.Add(-600)
	n.open(t)
	clock.Add(600)
	n.sweep()
	n.want(t, 1, "abcd")
}

func TestRowsAreDealtAmongTheRacksAndSyncedInTurn(t *testing.T) {
	n := newCell(t, 1)[0]
	for id := range byte(2 * racks) {
		n.put(id, string([]byte{'0' + id, 'b', 'c', 'd'}))
	}
	pauses := 0
	n.sync(func() { pauses++ })
	n.open(t)
	for id := range byte(2 * racks) {
		n.want(t, id, string([]byte{'0' + id, 'b', 'c', 'd'}))
	}
	for i, rack := range n.racks {
		if size := must.Get(rack.Stat())(t).Size(); size != int64(2*n.rowSize()) || pauses != racks {
			t.Errorf("rack %d has %d bytes, after %d pauses", i, size, pauses)
		}
	}
}

// A slot's stamp is not sealed, and is the microsecond at which a source was online.
func TestARemovedSessionLeavesNoTimeOnTheShelf(t *testing.T) {
	n := newCell(t, 1)[0]
	n.put(1, "abcd")
	n.Remove(ID{1})
	for _, file := range n.racks {
		if text := must.Get(os.ReadFile(file.Name()))(t); len(bytes.Trim(text, "\x00")) > 0 {
			t.Errorf("%s still has %x", file.Name(), text)
		}
	}
}

// The index reached the disk without one row's blanking, and without the last row's entry.
func TestAPowerCutLeavesNoTimeInARowThatNoSessionHas(t *testing.T) {
	n := newCell(t, 1)[0]
	n.put(1, "abcd")
	n.put(2, "efgh")
	must.Get(n.index.WriteAt(make([]byte, entrySize), int64(entrySize)))(t)
	must.Succeed(t, n.index.Truncate(2*int64(entrySize)))
	n.open(t)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { n.Run(ctx) })
	storetest.Eventually(t, "the rows to be blank", func() bool {
		return !slices.ContainsFunc(n.racks[:], func(file *os.File) bool {
			return len(bytes.Trim(must.Get(os.ReadFile(file.Name()))(t), "\x00")) > 0
		})
	})
}

var servedID = ID{200}

func TestARowInUseIsNeverSwept(t *testing.T) {
	n := newCell(t, 1)[0]
	if !n.Put(servedID, [][]byte{{'a'}}) {
		t.Fatal("the shelf did not take it")
	}
	n.Shelf.cfg.Keep = -time.Hour
	n.sweep()
	if n.read(servedID, 0, 1) == nil {
		t.Error("the row is gone")
	}
}

func TestPutSaysThatItHasFailed(t *testing.T) {
	n := newCell(t, 1)[0]
	n.racks[0].Close()
	if n.Put(ID{1}, [][]byte{{'a'}}) {
		t.Error("a block that is not on the disk would leave the memory")
	}
}
