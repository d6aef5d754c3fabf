package replica

import (
	"errors"
	"iter"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Replay calls fn with a stopped lone node's keys as they were after each write that has touched one under some
// prefixes. The log must still have every write since the spool was made. It is for tests of what reads an earlier release's.
func Replay(cfg Config, prefixes []string, fn func(iter.Seq[Entry])) error {
	log := readLog(datadir.ToWALDir(cfg.Dir), 0, true)
	if len(log.entries) == 0 || log.entries[0].GetIndex() != 1 {
		return errors.New("the log does not begin with the spool")
	}
	s := newSalvage(1)
	values := newAEAD(cfg, "values")
	all := func(yield func(Entry) bool) {
		for key, found := range s.finds {
			name, isData := strings.CutPrefix(key, dataSpace)
			value, err := unseal(values, found.value, []byte(key))
			if isData && err == nil && !yield(Entry{Key: name, Value: value, Revision: found.revision}) {
				return
			}
		}
	}
	for _, e := range log.entries {
		var request pb.InternalRaftRequest
		if e.GetType() != raftpb.EntryNormal || proto.Unmarshal(e.Data, &request) != nil {
			continue
		}
		steps := s.choose(request.GetTxn())
		s.apply(steps)
		if touchesAny(steps, prefixes) {
			fn(all)
		}
	}
	return nil
}

func touchesAny(steps []*pb.RequestOp, prefixes []string) bool {
	for _, op := range steps {
		key := string(op.GetRequestPut().GetKey()) + string(op.GetRequestDeleteRange().GetKey()) // it is at most one of them
		for _, prefix := range prefixes {
			if strings.HasPrefix(key, dataSpace+prefix) {
				return true
			}
		}
	}
	return false
}
