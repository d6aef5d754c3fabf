package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// A lazyDisk keeps the writes since its last sync apart, and ends a sync only when it is told to.
type lazyDisk struct {
	file    *os.File
	synced  []byte
	pending []pendingWrite
	endSync chan struct{}
	turn    chan struct{} // a lock that virtual time knows
}

type pendingWrite struct {
	bytes  []byte
	offset int64
}

func (w pendingWrite) onto(image []byte) []byte {
	image = append(image, make([]byte, max(int(w.offset)+len(w.bytes)-len(image), 0))...)
	copy(image[w.offset:], w.bytes)
	return image
}

func (d *lazyDisk) locked(fn func()) {
	d.turn <- struct{}{}
	defer func() { <-d.turn }()
	fn()
}

func (d *lazyDisk) WriteAt(b []byte, offset int64) (int, error) {
	d.locked(func() { d.pending = append(d.pending, pendingWrite{bytes.Clone(b), offset}) })
	return d.file.WriteAt(b, offset)
}

// Sync covers only the writes that came before it began.
func (d *lazyDisk) Sync() error {
	var covered int
	d.locked(func() { covered = len(d.pending) })
	<-d.endSync
	d.locked(func() {
		for _, w := range d.pending[:covered] {
			d.synced = w.onto(d.synced)
		}
		d.pending = d.pending[covered:]
	})
	return nil
}

// afterPowerCut has each pending write whole, absent, or torn.
func (d *lazyDisk) afterPowerCut(random *rand.Rand) (image []byte) {
	d.locked(func() {
		image = slices.Clone(d.synced)
		for _, w := range d.pending {
			switch random.IntN(3) {
			case 0:
				image = w.onto(image)
			case 1:
				torn := slices.Concat(w.bytes[:headerSize], bytes.Repeat([]byte{0xa5}, len(w.bytes)-headerSize))
				image = pendingWrite{torn, w.offset}.onto(image)
			}
		}
	})
	return image
}

const checkpointKeys = 20

// writeGeneration gives every key a value that names its commit, so that a page of another commit shows.
func writeGeneration(db *bbolt.DB, generation uint64, size int) error {
	return db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists([]byte("b"))
		for i := 0; i < checkpointKeys && err == nil; i++ {
			err = bucket.Put(fmt.Append(nil, i), bytes.Repeat(binary.BigEndian.AppendUint64(nil, generation), size))
		}
		return err
	})
}

func readGeneration(t *testing.T, db *bbolt.DB) (generation uint64) {
	t.Helper()
	db.View(func(tx *bbolt.Tx) error {
		for err := range tx.Check() {
			t.Error(err)
		}
		bucket := tx.Bucket([]byte("b"))
		word := bucket.Get([]byte("0"))[:8]
		for i := range checkpointKeys {
			if value := bucket.Get(fmt.Append(nil, i)); len(value) == 0 || !bytes.Equal(value, bytes.Repeat(word, len(value)/8)) {
				t.Fatalf("key %d is not of commit %x", i, word)
			}
		}
		generation = binary.BigEndian.Uint64(word)
		return nil
	})
	return generation
}

func TestAPowerCutLeavesASoundDatabase(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			dir := t.TempDir()
			open := func(name string) *bbolt.DB {
				db, err := bbolt.Open(filepath.Join(dir, name), 0o600, &bbolt.Options{InitialMmapSize: 64 << 20, FreelistType: bbolt.FreelistMapType, NoFreelistSync: true, NoSync: true})
				must.Succeed(t, err)
				return db
			}
			db := open("db")
			db.AllocSize = 1 << 16
			must.Succeed(t, writeGeneration(db, 0, 1))
			disk := &lazyDisk{file: *reach[*os.File](db, "file"), endSync: make(chan struct{}), turn: make(chan struct{}, 1)}
			disk.synced, _ = os.ReadFile(db.Path())
			c := newCheckpointer(db, disk, func(err error) { t.Error(err) })

			var latest, promised uint64
			awaited := make(chan uint64, 100)
			for range cap(awaited) {
				if random.IntN(3) == 0 {
					// No sync can end meanwhile, so a commit that waited for one would never return.
					latest++
					must.Succeed(t, writeGeneration(db, latest, 1+random.IntN(100)))
					go func(generation uint64) {
						c.await()
						awaited <- generation
					}(latest)
				} else if random.IntN(3) > 0 {
					select {
					case disk.endSync <- struct{}{}:
					default:
					}
				}
				synctest.Wait()
				for len(awaited) > 0 {
					promised = max(promised, <-awaited)
				}
				if got := readGeneration(t, db); got != latest {
					t.Fatalf("seed %d: a reader sees commit %d of %d", seed, got, latest)
				}
				must.Succeed(t, os.WriteFile(filepath.Join(dir, "cut"), disk.afterPowerCut(random), 0o600))
				cut := open("cut")
				if got := readGeneration(t, cut); got < promised {
					t.Fatalf("seed %d: a power cut left commit %d, though %d had been awaited", seed, got, promised)
				}
				cut.Close()
			}
			if promised == 0 {
				t.Fatal("no checkpoint was made")
			}

			close(disk.endSync)
			must.Succeed(t, db.Update(func(*bbolt.Tx) error { return nil })) // as etcd does when it stops
			must.Succeed(t, db.Close())
			db = open("db")
			defer db.Close()
			if got := readGeneration(t, db); got != latest {
				t.Fatalf("seed %d: closing left commit %d of %d", seed, got, latest)
			}
		})
	}
}

// bbolt reads its heads from the file again when its map grows, and so the file must have them by then.
func TestCheckpointsOutlastAGrowingMap(t *testing.T) {
	db, err := bbolt.Open(filepath.Join(t.TempDir(), "db"), 0o600, nil)
	must.Succeed(t, err)
	defer db.Close()
	newCheckpointer(db, dataFile{*reach[*os.File](db, "file")}, func(err error) { t.Error(err) })
	for generation := range uint64(30) {
		must.Succeed(t, writeGeneration(db, generation, 1+int(generation*generation)))
		if got := readGeneration(t, db); got != generation {
			t.Fatalf("a reader sees commit %d of %d", got, generation)
		}
	}
}

// A slowFile is slow until a context ends.
type slowFile struct {
	syncedFile
	ctx context.Context
}

func (f slowFile) Sync() error {
	when.Sleep(f.ctx, 300*time.Millisecond)
	return f.syncedFile.Sync()
}

func slowCheckpoints(t *testing.T, n *testNode) {
	writer := n.etcd.Backend().BatchTx()
	writer.LockOutsideApply()
	defer writer.Unlock()
	n.awaitCheckpoint()
	c := n.checkpoints.Load()
	c.file = slowFile{c.file, t.Context()}
}

// A database that is behind its sum cannot be held against it, and is called damaged if all that it lacks changed no key.
func TestNoCrashLeavesADatabaseBehindItsSum(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		cfg := lone(t)
		n := start(t, cfg)[0]
		time.Sleep(time.Second) // past the first write of its own
		slowCheckpoints(t, n)
		saveTip(t, n)
		n.sumUp(n.Revision())
		must.Get(n.etcd.Compact(patient(t), &pb.CompactionRequest{Revision: n.Revision()}))(t)
		for range 20 {
			time.Sleep(130 * time.Millisecond)
			crashed := cfg
			crashed.Dir = t.TempDir()
			must.Succeed(t, os.CopyFS(datadir.ToMemberDir(crashed.Dir), os.DirFS(datadir.ToMemberDir(cfg.Dir))))
			if disk := must.Get(readDisk(crashed))(t); disk.Damage != "" {
				t.Fatal("a sound disk:", disk.Damage)
			}
			must.Succeed(t, os.RemoveAll(crashed.Dir))
			go n.sumUp(0)
		}
	})
}
