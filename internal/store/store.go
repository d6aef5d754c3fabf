// Package store owns an intake's spool: embedded etcd on one, three or five
// nodes, the shards that divide the sessions among them, and the channel
// between the nodes.
//
// It promises that:
//   - a commit succeeds only once a majority has synced it, and only if this
//     node still owned the shard at that point in the log;
//   - a node with an empty or an old disk cannot make the cluster forget a
//     commit, so long as one copy survives: the cluster waits instead;
//   - should a copy turn up that no node knew of, the cluster stops, and no
//     node ever erases a copy;
//   - such a node catches up before it answers, and before it votes, unless
//     there is no leader and the vote is for the most advanced log of all;
//   - values are encrypted on disk (keys are not), and only holders of the
//     cluster's key can speak to a node.
//
// A node's life runs through the files in this order:
//
//	disk.go     lay out a new disk
//	inspect.go  read how far an old one got, and whether it is sound, with log.go and records.go
//	guard.go    wait until it is safe to start, by rules.go and the others' reports
//	            (report.go, history.go, callers.go)
//	members.go  the leader lets it in
//	etcd.go     start etcd, with peers.go as its only network
//	catchup.go  copy what it lacks, with no vote meanwhile
//	shards.go   take, keep and hand over shards
//	signs.go    notice quickly that a node is gone, by rollcall.go
//	commit.go   save their changes in groups, behind the fence
//	swap.go     save the keys that belong to no shard
//	route.go    carry packets and calls to a shard's owner
//	remote.go   carry requests from other clusters
//	upkeep.go   compact, and measure the spool, and memory.go its memory
package store

import (
	"cmp"
	"context"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// DefaultCap leaves room for twice as much, and is still well short of the
// 8 GB that etcd is built for.
const DefaultCap = 2 << 30

var (
	// ErrNoCluster means that the disk is empty and there is nobody to join.
	ErrNoCluster = errors.New("this node has no data and no peers. If it had data, check that its disk is mounted and its dir is right; " +
		"if that is lost, list the other nodes in peers, or see `wick cluster restore`. For a new service, run `wick cluster create`")
	// ErrLost means that this node no longer owns the shard. The commit may or
	// may not have been saved: the next owner reads which.
	ErrLost = errors.New("the shard has moved to another node")
	// ErrFull means that nothing was saved, for lack of room.
	ErrFull = errors.New("the spool is full: delete from it, raise its cap, or free some disk")
	// ErrTooLarge means that nothing was saved, because the commit exceeds MaxCommit.
	ErrTooLarge = errors.New("too much for one commit: save it in parts")
	// ErrConflict means that a Swap found another revision, and changed nothing.
	ErrConflict = errors.New("the entry has changed: read it and try again")
	// ErrUnknown means that a Swap may or may not have happened.
	ErrUnknown = errors.New("the outcome is unknown: read the entry to find out")
	// ErrCompacted means that a Watch has fallen behind the history that is kept.
	ErrCompacted = errors.New("that history is gone: read the range again, and watch from there")

	errStopped = errors.New("the store has stopped: if this node was not removed from its cluster, see its log and restart it")
)

// Config is one node's settings.
type Config struct {
	// Dir holds the node's copy of the spool.
	Dir string
	// Key is the cluster's secret, the same on every node. It encrypts the
	// spool and authenticates the nodes, so keep it off Dir's disk.
	Key [32]byte
	// KeyFile is where Key came from, if known. Its owner tells Create and Restore,
	// when root runs them in a folder of root's, which user runs the node.
	KeyFile string
	// Address is the host:port at which the other nodes and the operator's
	// commands reach this node, and so its name. A lone node may have none.
	Address string
	// Peers are the other nodes' addresses. They matter to Create, to Restore,
	// and to a node that starts: with no leader, it waits for them.
	Peers []string
	// Cap is the size in bytes at which the spool is Full. Zero means 2 GiB.
	Cap int64
	// Ask, if set, answers what a Remote sends, even while the node waits to start.
	Ask func(ctx context.Context, request []byte) ([]byte, error)
	// Log is told what the node waits for, and when shards move.
	Log *slog.Logger
	// Dial and Listen, if set, make all of the node's sockets.
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	Listen func(network, address string) (net.Listener, error)
}

func (c Config) withDefaults() Config {
	c.Cap = cmp.Or(c.Cap, DefaultCap)
	c.Log = cmp.Or(c.Log, slog.Default())
	if c.Dial == nil {
		c.Dial = new(net.Dialer).DialContext
	}
	if c.Listen == nil {
		c.Listen = net.Listen
	}
	return c
}

// derive returns the key for one purpose.
func (c Config) derive(purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, c.Key[:], nil, "wick store "+purpose, 32) // fails only for a silly length
	return key
}

// A Store is one node of a cluster.
type Store struct {
	cfg    Config
	aead   cipher.AEAD
	peers  *peers
	server *http.Server // nil for a node with no address

	ctx  context.Context // ends with Close, or when etcd stops
	stop context.CancelFunc
	wg   sync.WaitGroup

	floor    floor                        // set before etcd is
	bar      bar                          // likewise
	voter    abstainer                    // set with etcd
	etcd     *etcdserver.EtcdServer       // set before raft is
	raft     atomic.Pointer[http.Handler] // nil until etcd runs
	standing atomic.Pointer[report]       // what the guard tells the others
	admitMu  sync.Mutex                   // one change of members at a time
	readMu   sync.RWMutex                 // held by readers, because etcd panics if one outlives it

	callers callers
	signs   *signs

	routes    atomic.Pointer[routes]
	withdrawn atomic.Value // a string: see Withdrawn
	outboxMu  sync.Mutex
	outboxes  map[string]*outbox

	swaps   chan *swap
	refills chan refill

	used, diskFree atomic.Int64
	exempt         atomic.Int64
	keys           atomic.Int64
	logMemory      atomic.Int64
	atCap          atomic.Bool
	takeovers      atomic.Int64
	commitWait     prometheus.Histogram
}

func newStore(cfg Config) (*Store, error) {
	cfg = cfg.withDefaults()
	peers, err := newPeers(cfg)
	if err != nil {
		return nil, err
	}
	s := &Store{cfg: cfg, aead: newAEAD(cfg, "values"), peers: peers, outboxes: map[string]*outbox{}, swaps: make(chan *swap), commitWait: newCommitWait()}
	s.signs = newSigns()
	s.refills = make(chan refill)
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.publish(new(routes))
	return s, nil
}

// Open starts a node, and returns once it has caught up with its cluster. That
// may mean waiting for other nodes, which it logs. ctx bounds only the wait.
func Open(ctx context.Context, cfg Config) (*Store, error) {
	for {
		s, err := newStore(cfg)
		if err != nil {
			return nil, err
		}
		if err = s.open(ctx); err == nil {
			return s, nil
		}
		s.Close()
		if !errors.Is(err, errLeaderless) {
			return nil, err
		}
		s.cfg.Log.Warn("starting again", "why", err)
	}
}

func (s *Store) open(ctx context.Context) error {
	disk, err := readDisk(s.cfg)
	if err != nil {
		return err
	}
	s.standing.Store(&disk)
	if disk.Damage != "" {
		s.cfg.Log.Error("this node's data is damaged: it will be set aside once the others can replace it", "why", disk.Damage)
	}
	if err := s.listen(); err != nil {
		return err
	}
	if err := s.guard(ctx); err != nil {
		return err
	}
	if err := s.startEtcd(false); err != nil {
		return err
	}
	s.wg.Go(s.keepCheckingCallers)
	s.wg.Go(s.keepCallingRoll)
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	s.wg.Go(s.keepStamping)
	if err := s.awaitRestore(ctx); err != nil {
		return err
	}
	s.stand(true, "")
	s.measure()
	s.wg.Go(s.keepMeasuring)
	s.wg.Go(s.keepCompacting)
	s.wg.Go(s.groupSwaps)
	return nil
}

func (s *Store) listen() error {
	if s.cfg.Address == "" {
		return nil
	}
	l, err := s.cfg.Listen("tcp", s.cfg.Address)
	if err != nil {
		return fmt.Errorf("listening for the cluster: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /wick/report", serveJSON(s.report))
	mux.HandleFunc("POST /wick/admit", s.running(serveJSON(s.admit)))
	mux.HandleFunc("POST /wick/add", s.running(serveJSON(s.add)))
	mux.HandleFunc("POST /wick/remove", s.running(serveJSON(s.remove)))
	mux.HandleFunc("POST /wick/backup", s.running(s.serveBackup))
	mux.HandleFunc("POST /wick/restore", s.serveRestore)
	mux.HandleFunc("POST /wick/signs", s.running(s.serveSigns))
	mux.HandleFunc("POST /wick/packets", s.servePackets)
	mux.HandleFunc("POST /wick/call/{shard}", s.serveCall)
	mux.HandleFunc("POST /wick/ask", s.serveAsk)
	mux.HandleFunc("POST /wick/ping", s.running(s.servePing))
	mux.HandleFunc("/", s.serveRaft)
	s.server = &http.Server{
		Handler:           mux,
		ReadHeaderTimeout: stallTimeout, // covers a stranger's handshake too
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxCalls, SendPingTimeout: stallTimeout, PingTimeout: stallTimeout},
		ErrorLog:          slog.NewLogLogger(s.cfg.Log.Handler(), slog.LevelDebug),
	}
	s.wg.Go(func() { s.server.Serve(s.peers.secure(l)) })
	return nil
}

const notStarted = "this node has not started yet: see `wick cluster status`"

// running refuses requests until the guard has let etcd start.
func (s *Store) running(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if s.raft.Load() == nil {
			http.Error(w, notStarted, http.StatusServiceUnavailable)
			return
		}
		next(w, r)
	}
}

// Era names the cluster's history. It changes at a restore, which may have
// brought back blocks that were spent since and forgotten bytes that were saved.
func (s *Store) Era() uint64 { return uint64(s.etcd.Cluster().ID()) }

// Close stops the node. Let Serve return first, so that the others need not
// wait to take over its shards.
func (s *Store) Close() error {
	s.outboxMu.Lock() // no outbox starts after this
	s.stop()
	s.outboxMu.Unlock()
	if s.etcd != nil {
		s.readMu.Lock()
		s.etcd.Stop()
		s.readMu.Unlock()
	}
	if s.server != nil {
		s.server.Close()
	}
	s.wg.Wait()
	s.peers.close()
	return nil
}
