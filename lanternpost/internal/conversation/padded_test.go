package conversation

import (
	"bytes"
	"testing"
	"time"
)

// onlyRecords is a [Tx] that has no session.
type onlyRecords struct {
	Tx
	records map[string][]byte
}

func (tx onlyRecords) Get(key string) []byte        { return tx.records[key] }
func (tx onlyRecords) Put(key string, value []byte) { tx.records[key] = value }

func TestRecordsBesideTheMarksOutlastASealingThatTakesThemForMarks(t *testing.T) {
	noon := DayOf(time.Now()).Add(12 * time.Hour)
	tx := onlyRecords{records: map[string][]byte{}}
	h := Head{Summary: Summary{Opened: noon, Editors: []string{"ana"}}, Stage: Live, PlainEnd: 1 << 24}
	s := &Step{Head: h, tx: tx, world: World{Now: time.Now, Restored: noon.Add(-time.Hour)}}
	s.RecordRestriction(Restriction{})
	s.passOverReplies(1, nil)
	s.noteBeginning()
	for _, key := range []string{RestrictionKey, withheldKey, begunAfterKey} {
		if sealed := s.blankMarks(tx.Get(key)); len(sealed) == 0 || !bytes.Equal(sealed, tx.Get(key)) {
			t.Errorf("%s goes from %q to %q", key, tx.Get(key), sealed)
		}
	}
}
