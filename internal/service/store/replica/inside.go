package replica

// This file has every reach into the private state of etcd and bbolt. Each is here because they offer
// no other way, and says what would be lost without it. TestEtcdIsTheOneThatWasRead fails when they change.

import (
	"fmt"
	"net/http"
	"os"
	"reflect"
	"sync"
	"sync/atomic"
	"unsafe"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/idutil"
	"go.etcd.io/etcd/pkg/v3/schedule"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/pkg/v3/wait"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// insides are the parts of an etcd that last as long as it does.
type insides struct {
	// etcd has no setting for a dialer, and wants its TLS keys in files.
	messages [2]*http.Transport
	streams  *http.Transport
	// A node with an old disk must take the log, and not vote: see abstainer.
	node *raft.Node
	// raft would send an append again while the first is on its way: see feed.
	transport *rafthttp.Transporter
	// etcd stops waiting for a write that is slow, and its answer is then lost: see propose.
	answers    *wait.Wait // set by its Start
	requestIDs *idutil.Generator
	// etcd bounds only the number of entries in memory: see trimLog.
	entries       *raft.MemoryStorage
	sendingSpools *atomic.Int64
	// A quiet node would keep deleted data in its log for days. Every use of the log holds the lock.
	log   **wal.WAL
	logMu *sync.RWMutex
	// etcd times its syncs only for the whole process, and only once they have ended: see timedLog.
	storage *storage.Storage
	// The public view of the members does not say which have been removed.
	cluster *membership.RaftCluster
	// etcd does not sync the name of a database that it was sent: see renameSyncer.
	index *cindex.ConsistentIndexer
	// etcd would tell a watch that is behind whatever the disk says.
	retelling *retelling
}

// reachInto fails unless all that this file expects is there. etcd must not have started.
func reachInto(etcd *etcdserver.EtcdServer, doubted chan struct{}) (in insides, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("this version of etcd cannot be embedded (%v): build with the one in go.mod", cause)
		}
	}()
	transport := func(path ...string) *http.Transport {
		return (*reach[http.RoundTripper](etcd, path...)).(*http.Transport)
	}
	in = insides{
		messages:      [2]*http.Transport{transport("peerRt"), transport("r", "transport", "pipelineRt")},
		streams:       transport("r", "transport", "streamRt"),
		node:          reach[raft.Node](etcd, "r", "Node"),
		transport:     reach[rafthttp.Transporter](etcd, "r", "transport"),
		answers:       reach[wait.Wait](etcd, "w"),
		requestIDs:    *reach[*idutil.Generator](etcd, "reqIDGen"),
		entries:       *reach[*raft.MemoryStorage](etcd, "r", "raftStorage"),
		sendingSpools: reach[atomic.Int64](etcd, "inflightSnapshots"),
		log:           reach[*wal.WAL](etcd, "r", "storage", "w"),
		logMu:         reach[sync.RWMutex](etcd, "r", "storage", "mux"),
		storage:       reach[storage.Storage](etcd, "r", "storage"),
		cluster:       etcd.Cluster().(*membership.RaftCluster),
		index:         reach[cindex.ConsistentIndexer](etcd, "consistIndex"),
		retelling:     &retelling{store: etcd.KV(), doubted: doubted},
	}
	(*reach[schedule.Scheduler](etcd.KV(), "store", "fifoSched")).WaitFinish(0) // a compaction that was cut short has resumed, and uses the backend
	disk := reach[backend.Backend](etcd.KV(), "store", "b")
	*disk = retoldBackend{*disk, in.retelling}
	indexOf(etcd.KV())
	// etcd would test a write's condition on the disk's word alone: see indexedKV.
	*reach[mvcc.WatchableKV](etcd, "kv") = indexedKV{etcd.KV(), in.retelling}
	*reach[apply.UberApplier](etcd, "uberApply") = etcd.NewUberApplier()
	// These are found anew at each use.
	indexSize(etcd)
	writer := etcd.Backend().BatchTx()
	writer.LockOutsideApply()
	defer writer.Unlock()
	freeListOf(openTx(writer)).eachPending(func(uint64) bool { return false })
	pageWriter(openTx(writer).DB())
	headOf(openTx(writer).DB(), 1)
	return in, nil
}

// appendStream returns the queue of the connection on which etcd sends a node appends and nothing else, or nil while that is down.
func appendStream(transport *rafthttp.Transport, to uint64) chan<- *raftpb.Message {
	peer := transport.Get(types.ID(to))
	if peer == nil {
		return nil
	}
	writer := field(peer, "msgAppV2Writer").Elem()
	writer = reflect.NewAt(writer.Type(), writer.Addr().UnsafePointer())
	lock := reach[sync.Mutex](writer.Interface(), "mu")
	lock.Lock()
	defer lock.Unlock()
	if !*reach[bool](writer.Interface(), "working") {
		return nil
	}
	return *reach[chan *raftpb.Message](writer.Interface(), "msgc")
}

// untraced returns a trace that notes no step. etcd would time four for each key that it writes, for a warning that is not logged.
func untraced() *traceutil.Trace {
	trace := *silentTrace()
	return &trace
}

var silentTrace = sync.OnceValue(func() *traceutil.Trace {
	trace := traceutil.TODO()
	*reach[bool](trace, "stepDisabled") = true
	return trace
})

// cutLog is what etcd does when the log's file is full.
//
//go:linkname cutLog go.etcd.io/etcd/server/v3/storage/wal.(*WAL).cut
func cutLog(*wal.WAL) error

// endLogFile has etcd go on in a new file, unless it has closed its log.
func (in insides) endLogFile() error {
	in.logMu.Lock()
	defer in.logMu.Unlock()
	if field(*in.log, "fp").IsNil() {
		return nil
	}
	return cutLog(*in.log)
}

// hasReleased reports whether etcd needs a file of its log no more. A closed log has unlocked those that it needs too.
func (in insides) hasReleased(path string) bool {
	in.logMu.Lock()
	defer in.logMu.Unlock()
	return !field(*in.log, "fp").IsNil() && tryLock(path) == nil
}

// indexSize returns how many keys are in memory. The public way is to walk them, during which nothing is applied.
func indexSize(etcd *etcdserver.EtcdServer) int64 {
	lock := reach[sync.RWMutex](etcd, "kv", "WatchableKV", "store", "kvindex", "RWMutex")
	lock.RLock()
	defer lock.RUnlock()
	return int64(*reach[int](etcd, "kv", "WatchableKV", "store", "kvindex", "tree", "length"))
}

// indexOf returns what a store's index says of a key's version at any revision since the last compaction. The store's revision must be locked.
func indexOf(store mvcc.WatchableKV) (versionAt func(key []byte, revision int64) int64, compacted int64) {
	v := field(store, "store", "kvindex")
	index := reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem().Interface().(interface {
		Get(key []byte, revision int64) (modified, created mvcc.Revision, version int64, err error)
	})
	return func(key []byte, revision int64) int64 {
		_, _, version, _ := index.Get(key, revision) // fails, with zero, only if the key is absent
		return version
	}, *reach[int64](store, "store", "compactMainRev")
}

// openTx returns the transaction of a writer that is locked.
func openTx(writer backend.BatchTx) *bbolt.Tx { return *reach[*bbolt.Tx](writer, "tx") }

// pageWriter returns what a commit writes its pages with. bbolt can only sync in every commit, or never: see checkpointer.
func pageWriter(db *bbolt.DB) *func([]byte, int64) (int, error) {
	return reach[func([]byte, int64) (int, error)](db, "ops", "writeAt")
}

// headOf returns where the database looks for one of its two heads, past the page's header. That is in its map of
// the file, until this is changed, and again once that map has grown.
func headOf(db *bbolt.DB, page int64) *unsafe.Pointer {
	head := field(db, fmt.Sprint("meta", page))
	if head.Type().String() != "*common.Meta" {
		panic("its heads are not pointers")
	}
	return (*unsafe.Pointer)(head.Addr().UnsafePointer())
}

// setHead has the database take a head from memory. Only its writer may call it, as it writes that head.
func setHead(db *bbolt.DB, page int64, head []byte) {
	*headOf(db, page) = unsafe.Pointer(&head[headerSize])
}

// A freeList is bbolt's account of its pages. The public one calls a page free while a reader still needs it.
type freeList struct {
	file *os.File
	// freed has the pages that are free, and also the pending ones, which a reader or the last commit still needs.
	freed   map[uint64]struct{}
	pending reflect.Value // by transaction, a pointer to a struct with their ids
}

func freeListOf(tx *bbolt.Tx) freeList {
	freed := field(tx.DB(), "freelist", "shared", "cache")
	if freed.Type().Key().Kind() != reflect.Uint64 || freed.Type().Elem() != reflect.TypeFor[struct{}]() {
		panic("its free pages are not a set")
	}
	return freeList{
		file:    *reach[*os.File](tx.DB(), "file"),
		freed:   *(*map[uint64]struct{})(unsafe.Pointer(freed.UnsafeAddr())),
		pending: field(tx.DB(), "freelist", "shared", "pending"),
	}
}

func (l freeList) eachPending(yield func(id uint64) bool) {
	for _, transaction := range l.pending.Seq2() {
		ids := transaction.Elem().FieldByName("ids")
		for i := range ids.Len() {
			if !yield(ids.Index(i).Uint()) {
				return
			}
		}
	}
}

// reach returns the address of a private field. It panics unless that is a T.
func reach[T any](from any, path ...string) *T {
	v := field(from, path...)
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Interface().(*T)
}

func field(from any, path ...string) reflect.Value {
	v := reflect.ValueOf(from)
	for _, name := range path {
		for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
			v = v.Elem()
		}
		v = v.FieldByName(name)
	}
	return v
}
