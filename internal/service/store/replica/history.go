package replica

import (
	"cmp"
	"context"
	"crypto/cipher"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.org/wick/internal/service/peer"
)

// The keys in which the cluster records its own past, for the guard.
const (
	historySpace  = "m/"
	rollSpace     = historySpace + "r/" // by address: a status
	markSpace     = historySpace + "m/" // by a random name: nothing
	ancestorSpace = historySpace + "a/" // by the ID of a cluster that this one was restored from: nothing
	conversionKey = historySpace + "c"  // a conversion, as JSON
	putBackKey    = historySpace + "p"  // see PutBack
)

// keptMarks bounds the size of a report. A cold start makes one for each node.
const keptMarks = 100

// A status is what the cluster expects of an address. It is recorded before the
// node there can join, so a disk that lacks the member still knows the address.
type status string

const (
	invited status = "invited" // may join, or has
	awaited status = "awaited" // invited by a restore, which is not over until it has joined
	removed status = "removed" // holds nothing that the others lack
)

// A history is what one copy of the spool knows of the cluster's past.
type history struct {
	Revision int64 // of the copy
	Roll     map[string]status
	// Marks has the revision of each recent cold start, by a random name. Copies
	// can part ways only at a cold start, so if they have, their marks differ.
	Marks     map[string]int64
	Ancestors map[string]bool
	// Conversion is the latest. A copy that another has been sent has that one's.
	Conversion conversion `json:",omitzero"`
	level      int
	putBack    int64
	outlook
}

// A conversion is where the converter left a disk. It applied the whole log, so the writes after Committed may never have been confirmed.
type conversion struct {
	Index               uint64
	Revision, Committed int64
}

func newHistory() history {
	return history{Roll: map[string]status{}, Marks: map[string]int64{}, Ancestors: map[string]bool{}}
}

func isHistory(kv *mvccpb.KeyValue) bool {
	return hasSpace(kv, historySpace) || string(kv.Key) == beatKey
}

// add takes in a record for which isHistory holds.
func (h *history) add(values cipher.AEAD, kv *mvccpb.KeyValue) error {
	value, err := unseal(values, kv.Value, kv.Key)
	if err != nil {
		return err
	}
	if address, ok := suffix(kv, rollSpace); ok {
		h.Roll[address] = status(value)
	}
	if name, ok := suffix(kv, markSpace); ok {
		h.Marks[name] = kv.ModRevision
	}
	if cluster, ok := suffix(kv, ancestorSpace); ok {
		h.Ancestors[cluster] = true
	}
	switch string(kv.Key) {
	case levelKey:
		h.level, err = parseLevel(value)
	case putBackKey:
		h.putBack, err = strconv.ParseInt(string(value), 10, 64)
	case conversionKey:
		err = json.Unmarshal(value, &h.Conversion)
	case inSyncKey:
		err = json.Unmarshal(value, &h.InSync)
	case beatKey:
		h.Beats = append(h.Beats, value)
	}
	return err
}

// lacksMarkOf reports whether the two histories have forked: other made a cold start at some revision, and h
// has passed that revision without that mark. Marks so old that h has dropped them do not count.
func (h history) lacksMarkOf(other history) bool {
	var forgottenBefore int64
	if len(h.Marks) >= keptMarks {
		forgottenBefore = slices.Min(slices.Collect(maps.Values(h.Marks)))
	}
	for name, revision := range other.Marks {
		if forgottenBefore <= revision && revision <= h.Revision && h.Marks[name] != revision {
			return true
		}
	}
	return false
}

func (s *Replica) history() (history, error) {
	h := newHistory()
	kvs, revision, err := s.local(&pb.RangeRequest{Key: []byte(historySpace), RangeEnd: prefixEnd(historySpace)})
	h.Revision = revision
	for _, kv := range kvs {
		err = cmp.Or(err, h.add(s.aead, kv))
	}
	return h, err
}

// PutBack names the latest start at which every disk was a copy, or is zero. Only an archive can show that they lacked nothing.
func (s *Replica) PutBack() (int64, error) {
	h, err := s.history()
	return h.putBack, err
}

// statusOf returns nothing for an address that was never invited, and once the store has stopped.
func (s *Replica) statusOf(address string) status {
	h, _ := s.history()
	return h.Roll[address]
}

func (s *Replica) rollOp(address string, is status) *pb.RequestOp {
	return sealedOp(s.aead, rollSpace+address, string(is))
}

// enrol makes one try at giving an address a status. Should that try reach the log late, it does not undo a later one.
func (s *Replica) enrol(ctx context.Context, address string, is status) error {
	key := rollSpace + address
	before, err := s.latest(key)
	if err != nil {
		return err
	}
	resp, err := s.transact(ctx, &pb.TxnRequest{Compare: written([]byte(key), before.GetVersion()), Success: []*pb.RequestOp{s.rollOp(address, is)}})
	if err == nil && !resp.Succeeded && s.statusOf(address) != is {
		return fmt.Errorf("another change was made to %s meanwhile: see `wick cluster status`, and try again", address)
	}
	if err == ErrDropped { // so that an operator's order is given again
		return &peer.Error{Code: peer.NotReady, Text: err.Error()}
	}
	return err
}

// sealedOp seals a value like a caller's, so that one bad bit cannot pass for another history, or another owner.
func sealedOp(values cipher.AEAD, key, value string) *pb.RequestOp {
	return putOp([]byte(key), seal(values, []byte(value), []byte(key)))
}

// mark records a cold start, and drops the oldest marks.
func (s *Replica) mark(ctx context.Context) error {
	h, err := s.history()
	if err != nil {
		return err
	}
	ops := []*pb.RequestOp{sealedOp(s.aead, markSpace+rand.Text(), "")}
	if s.bar.putBack != 0 {
		ops = append(ops, sealedOp(s.aead, putBackKey, strconv.FormatInt(s.bar.putBack, 10)))
	}
	oldestFirst := slices.SortedFunc(maps.Keys(h.Marks), func(a, b string) int { return cmp.Compare(h.Marks[a], h.Marks[b]) })
	excess := max(0, len(oldestFirst)-keptMarks)
	for _, name := range oldestFirst[:excess] {
		ops = append(ops, deleteOp([]byte(markSpace+name), nil))
	}
	return s.write(ctx, ops...)
}
