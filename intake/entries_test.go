package intake_test

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestAnEntryIsSavedWithItsStepOrNotAtAll(t *testing.T) {
	virtual.Test(t, testAnEntryIsSavedWithItsStepOrNotAtAll)
}

func testAnEntryIsSavedWithItsStepOrNotAtAll(t *testing.T) {
	ctx := testservice.Context(t)
	answer := func(tx *wick.Tx, request []byte) ([]byte, error) {
		intake.PutEntry(tx, string(request), []byte("a line"))
		if string(request) == "fails" {
			return nil, errors.New("the step fails")
		}
		return nil, nil
	}
	s := testservice.Start(t, testnet.Options{}, intake.Config{Answer: answer})
	node := s.Nodes[0]
	id := must.Get(s.Dial(s.Source()))(t).ID()
	for _, key := range []string{"fails", "succeeds"} {
		_, err := node.Call(ctx, id, []byte(key))
		entry := must.Get(node.Get(ctx, key))(t)
		if (err == nil) != (key == "succeeds") || (entry.Value != nil) != (err == nil) {
			t.Errorf("the step that %s returned %v, and left the entry %q", key, err, entry.Value)
		}
	}
	if entry := must.Get(node.Get(ctx, "fails"))(t); entry.Value != nil {
		t.Error("a later step saved the entry of one that failed")
	}
}

// A session keeps a copy of the record that it read last, which must follow every change.
func TestAStepReadsWhatTheLastOneSaved(t *testing.T) {
	virtual.Test(t, testAStepReadsWhatTheLastOneSaved)
}

func testAStepReadsWhatTheLastOneSaved(t *testing.T) {
	ctx := testservice.Context(t)
	replace := func(tx *wick.Tx, next []byte) ([]byte, error) {
		old := tx.Get("record")
		if len(next) == 0 {
			tx.Delete("record")
		} else {
			tx.Put("record", next)
		}
		return old, nil
	}
	s := testservice.Start(t, testnet.Options{}, intake.Config{Answer: replace})
	node := s.Nodes[0]
	id := must.Get(s.Dial(s.Source()))(t).ID()
	last := ""
	for _, next := range []string{"a", "b", "c", strings.Repeat("too long to copy", 100), "d", "e", "", "f", "g"} {
		if got := must.Get(node.Call(ctx, id, []byte(next)))(t); string(got) != last {
			t.Fatalf("read %.20q, want %.20q", got, last)
		}
		last = next
	}
}

func TestAStepWithTooManyEntriesFailsAlone(t *testing.T) {
	virtual.Test(t, testAStepWithTooManyEntriesFailsAlone)
}

func testAStepWithTooManyEntriesFailsAlone(t *testing.T) {
	const entries = 100_000
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	own, served := visit(t, s, must.Get(s.Dial(s.Source()))(t), wick.Interactive)
	refusal := served.Session().Update(testservice.Context(t), func(tx *wick.Tx) error {
		for i := range entries {
			intake.PutEntry(tx, "log/"+strconv.Itoa(i), []byte("."))
		}
		return nil
	})
	if err := served.Session().Err(); err != nil || errors.Is(refusal, wick.ErrNotSaved) {
		t.Fatalf("the step has stopped its session: %v", errors.Join(refusal, err))
	}
	must.Get(served.Write([]byte("!")))(t)
	expect(t, own, "!")
}
