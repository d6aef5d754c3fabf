package migrate

import (
	"crypto/hkdf"
	"crypto/sha256"
	"iter"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"golang.org/x/crypto/chacha20poly1305"
	"google.golang.org/protobuf/proto"

	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

// A replay does again what a spool's log has, as etcd did.
type replay struct {
	keys     map[string]replayed
	revision int64
	wrote    bool // in the present transaction
	matters  bool // that has changed a record, or a line of sessions
}

type replayed struct {
	sealed            []byte
	revision, version int64
}

func (r *replay) choose(txn *pb.TxnRequest) (steps []*pb.RequestOp) {
	for _, c := range txn.GetCompare() {
		k := r.keys[string(c.Key)]
		if c.Target == pb.Compare_MOD && k.revision != c.GetModRevision() || c.Target == pb.Compare_VERSION && k.version != c.GetVersion() {
			return nil
		}
	}
	for _, op := range txn.GetSuccess() {
		steps = append(append(steps, op), r.choose(op.GetRequestTxn())...)
	}
	return steps
}

func (r *replay) apply(op *pb.RequestOp) {
	touch := func(key string) {
		r.wrote = true
		r.matters = r.matters || strings.HasPrefix(key, "dr/") || strings.HasPrefix(key, "de/conversation")
	}
	if put := op.GetRequestPut(); put != nil {
		r.keys[string(put.Key)] = replayed{put.Value, r.revision + 1, r.keys[string(put.Key)].version + 1}
		touch(string(put.Key))
	}
	if gone := op.GetRequestDeleteRange(); gone != nil {
		for key := range r.keys {
			if key == string(gone.Key) || key > string(gone.Key) && key < string(gone.RangeEnd) {
				delete(r.keys, key)
				touch(key)
			}
		}
	}
}

// moments yields a cell as it was after each commit of the story that changed a conversation.
func moments(t *testing.T, w *fixture.World, cell int) iter.Seq[[]store.Entry] {
	key := storeOf(t, w, cell).Key
	values := must.Get(chacha20poly1305.NewX(must.Get(hkdf.Key(sha256.New, key[:], nil, "wick store values", 32))(t)))(t)
	log := must.Get(wal.OpenForRead(zap.NewNop(), filepath.Join(w.Spool(cell), "member", "wal"), new(walpb.Snapshot)))(t)
	defer log.Close()
	_, _, logged, err := log.ReadAll()
	must.Succeed(t, err)
	return func(yield func([]store.Entry) bool) {
		r := &replay{keys: map[string]replayed{}, revision: 1}
		for _, e := range logged {
			var request pb.InternalRaftRequest
			proto.Unmarshal(e.Data, &request) // what is no request has no transaction
			r.wrote = false
			r.matters = false
			for _, op := range r.choose(request.GetTxn()) {
				r.apply(op)
			}
			if r.wrote {
				r.revision++
			}
			if !r.matters {
				continue
			}
			var entries []store.Entry
			for key, k := range r.keys {
				if name, ok := strings.CutPrefix(key, "d"); ok && !strings.HasPrefix(name, "e/audit") {
					value := must.Get(values.Open([]byte{}, k.sealed[:values.NonceSize()], k.sealed[values.NonceSize():], []byte(key)))(t)
					entries = append(entries, store.Entry{Key: name, Value: value})
				}
			}
			if !yield(entries) {
				return
			}
		}
	}
}

// The earlier release may have been stopped at any commit: in the middle of a return, a voiding, a fold or a deletion.
// Converted then, each codename has one conversation, and never less of it than a moment before.
func TestEveryMomentOfTheStoryConverts(t *testing.T) {
	t.Parallel()
	atEachLevel(t, func(t *testing.T, level int, w *fixture.World) {
		count := 0
		seen := map[string]bool{}
		for cell := range fixture.Cells {
			last := map[lanternpost.ID]conversation.Head{}
			for entries := range moments(t, w, cell) {
				count++
				m := spoolOf(level, entries)
				must.Succeed(t, convert(cellOn(m)))
				heads := map[lanternpost.ID]conversation.Head{}
				for id, b := range boxesIn(t, m) {
					b.checkSound(t, id)
					name := b.Head.Lookup
					if b.Head.Void {
						must.Succeed(t, name.UnmarshalText([]byte(w.Sources["void-before"].ID)))
					}
					if _, twice := heads[name]; twice || b.Head.Apart && !b.Head.Void {
						t.Fatalf("at moment %d there is a second conversation: %+v", count, b.Head)
					}
					if b.Head.Stage == conversation.Live {
						heads[name] = b.Head
						seen[name.String()] = true
					}
				}
				for name, was := range last {
					is, there := heads[name]
					less := is.Entries < was.Entries || is.Out.Saved < was.Out.Saved || is.Returns < was.Returns || was.Void && !is.Void || was.NoHistory && !is.NoHistory
					if less && (there || name.String() != w.Sources["deleted"].ID) {
						t.Fatalf("at moment %d a conversation goes from\n%+v\nto\n%+v", count, was, is)
					}
				}
				last = heads
			}
		}
		for name, source := range w.Sources {
			if !seen[source.ID] && name != "void" {
				t.Errorf("no moment has the conversation of %s", name)
			}
		}
		t.Log(count, "moments")
	})
}
