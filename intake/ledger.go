package intake

import (
	"context"
	"encoding/binary"
	"fmt"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/pressure"
	"example.org/wick/internal/service/store"
)

// tallyFormat is the first byte of a shard's entry in the ledger.
var tallyFormat = version.Format{Name: "tally of seats", Oldest: 1, Newest: 1}

// The ledger keeps the whole cell to its limit of sessions, exactly. It has an entry for each shard, which
// only that shard's owner writes, and one for the operator's order.
//
// An owner raises its shard's count before it saves a new session, and lowers it after it has saved a
// session's end, so the ledger is never too low. A crash in between leaves it too high, until the next
// owner counts the shard's sessions.
type ledger struct {
	Shards [store.Shards]pressure.Tally
	Order  directory.Admission

	shardRevisions [store.Shards]int64
	orderRevision  int64
}

func tallyKey(shard int) string { return fmt.Sprintf("%s/%02d", seatsKey, shard) }

func encodeTally(tally pressure.Tally) []byte {
	value, _ := binary.Append([]byte{byte(tallyFormat.Newest)}, binary.BigEndian, tally) // numbers always encode
	return value
}

func decodeTally(value []byte) (tally pressure.Tally, err error) {
	if len(value) == 0 {
		return tally, nil
	}
	if err := tallyFormat.Check(int(value[0])); err != nil {
		return tally, err
	}
	_, err = binary.Decode(value[1:], binary.BigEndian, &tally)
	return tally, err
}

// parseLedger takes the entries that start with seatsKey.
func parseLedger(entries []store.Entry) (l ledger, err error) {
	byKey := map[string]store.Entry{}
	for _, e := range entries {
		byKey[e.Key] = e
	}
	l.orderRevision = byKey[seatsKey].Revision
	if order := byKey[seatsKey].Value; len(order) > 0 {
		l.Order = directory.Admission(order[len(order)-1])
	}
	for i := range l.Shards {
		e := byKey[tallyKey(i)]
		l.shardRevisions[i] = e.Revision
		l.Shards[i], err = decodeTally(e.Value)
		if err != nil {
			return l, err
		}
	}
	return l, nil
}

func (l *ledger) total() (sum pressure.Tally) {
	for _, tally := range l.Shards {
		sum.Add(tally)
	}
	return sum
}

func (n *Node) readLedger(ctx context.Context) (ledger, error) {
	entries, _, err := n.store.Range(ctx, seatsKey, "", 0)
	if err != nil {
		return ledger{}, err
	}
	l, err := parseLedger(entries)
	if err == nil {
		n.seats.noteOrder(l.Order, l.orderRevision)
	}
	return l, err
}

// ledgerAsWrittenBy returns the ledger as it stood just after the last of these shards had written its entry.
func (n *Node) ledgerAsWrittenBy(shards map[*shard]bool) (ledger, error) {
	var revision int64
	for sh := range shards {
		e, err := sh.Get(tallyKey(sh.Index))
		if err != nil {
			return ledger{}, err
		}
		revision = max(revision, e.Revision)
	}
	entries, err := n.store.RangeAt(revision, seatsKey, "", 0)
	if err != nil {
		return ledger{}, err
	}
	return parseLedger(entries)
}

// writeOrder fails if the order has changed since l was read. A retirement fails too if any tally has, so
// a cell is found empty and retired in one swap, and no session can open in between.
func (n *Node) writeOrder(ctx context.Context, l *ledger, order directory.Admission) error {
	var tallies []store.Entry
	if order == directory.Retired {
		for i, revision := range l.shardRevisions {
			tallies = append(tallies, store.Entry{Key: tallyKey(i), Revision: revision})
		}
	}
	return n.store.Swap(ctx, store.Change{Key: seatsKey, Value: []byte{byte(order)}}, l.orderRevision, tallies...)
}
