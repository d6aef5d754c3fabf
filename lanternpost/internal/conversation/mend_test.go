package conversation

import (
	"testing"

	"example.org/wick/lanternpost"
)

// oneDocument is a [Tx] that has a document at position zero.
type oneDocument struct{ countingTx }

func (*oneDocument) Keys(string) []string { return []string{DocumentKey(0)} }

func TestADocumentThatASalvageGivesUpCountsOnlyAsMuchAsArrived(t *testing.T) {
	const size = 400 << 20
	s := &Step{tx: &oneDocument{countingTx{records: map[string][]byte{}}}}
	s.Entries = 1
	s.Stored = size
	s.saveDocument(&Document{Entry: lanternpost.Entry{Document: &lanternpost.Document{Size: size, Saved: 3 << 20}}, Parts: new(Parts)})
	if sound := s.mendDocuments(); sound || s.Stored != 3<<20 {
		t.Errorf("it counts for %d bytes, and the conversation is sound: %t", s.Stored, sound)
	}
}
