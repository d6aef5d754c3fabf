package replica

import (
	"net/http"
	"strings"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/base/porch"
)

// streams are the endless responses in which etcd sends its messages to the other nodes. To drop a member, or to
// stop, etcd waits for their writes to end, and sends nothing to anybody meanwhile. A write to a silent node ends only
// at its timeout, once the kernel's buffer is full. So they are hung up on first.
type streams struct {
	open sync.Map // has their requests as keys
}

// follow notes a request until done is called, if it is for a stream.
func (s *streams) follow(r *http.Request) (done func()) {
	if strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix) {
		s.open.Store(r, nil)
	}
	return func() { s.open.Delete(r) }
}

func (s *streams) hangUp(chosen func(to uint64) bool) {
	for key := range s.open.Range {
		r := key.(*http.Request)
		to, _ := types.IDFromString(r.Header.Get("X-Server-From")) // etcd refuses one that names no member
		if chosen(uint64(to)) {
			porch.HangUp(r)
		}
	}
}

// A partingNode is etcd's raft node, and hangs up on each member that is removed.
type partingNode struct {
	raft.Node
	streams *streams
}

func (n partingNode) ApplyConfChange(change raftpb.ConfChangeI) *raftpb.ConfState {
	for _, c := range change.AsV2().GetChanges() {
		if c.GetType() == raftpb.ConfChangeRemoveNode {
			n.streams.hangUp(func(to uint64) bool { return to == c.GetNodeId() })
		}
	}
	return n.Node.ApplyConfChange(change)
}
