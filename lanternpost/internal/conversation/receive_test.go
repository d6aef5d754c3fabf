package conversation

import (
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/lanternpost/internal/format"
)

// A countingTx has a chat, and counts what is put.
type countingTx struct {
	Tx
	chat    []byte
	records map[string][]byte
	put     int
}

func (tx *countingTx) Peek(wick.StreamID) []byte        { return tx.chat }
func (tx *countingTx) Release(wick.StreamID, int) error { return nil }
func (tx *countingTx) Get(key string) []byte            { return tx.records[key] }

func (tx *countingTx) Put(key string, value []byte) {
	tx.records[key] = value
	tx.put += len(key) + len(value)
}

func TestMessagesWithScatteredIDsFitOneStep(t *testing.T) {
	tx := &countingTx{records: map[string][]byte{}}
	for i := range format.EntryID(format.MaxSpans) {
		tx.chat = append(tx.chat, format.Encode(format.Entry{ID: 1<<60 + 2*i, Kind: format.Message, Body: []byte("x")})...)
	}
	head := Head{Stage: Live}
	for range 2 { // the second step must know them all
		s := Step{Head: head, tx: tx, world: World{Now: time.Now}}
		if err := s.receive(); err != nil || s.Entries != format.MaxSpans {
			t.Fatalf("it has filed %d: %v", s.Entries, err)
		}
		head = s.Head
	}
	if tx.put > limits.MaxStep-maxSpooled {
		t.Errorf("it puts %d bytes", tx.put)
	}
}

func TestAnyNumberOfRunsCanEachSendAMessage(t *testing.T) {
	tx := &countingTx{records: map[string][]byte{}}
	head := Head{Stage: Live}
	const runs = format.MaxSpans + 64
	for i := range format.EntryID(runs) {
		message := format.Encode(format.Entry{ID: 1<<60 + 2*i, Kind: format.Message, Body: []byte("x")})
		tx.chat = append(message, tx.chat[:min(len(tx.chat), len(message))]...) // and the one before it again
		s := Step{Head: head, tx: tx, world: World{Now: time.Now}}
		if err := s.receive(); err != nil {
			t.Fatalf("run %d: %v", i, err)
		}
		head = s.Head
	}
	if head.Entries != runs || head.SentMoved != format.MaxSpans {
		t.Errorf("it has filed %d, and keeps %d spans", head.Entries, head.SentMoved)
	}
}
