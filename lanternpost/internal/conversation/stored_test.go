package conversation

import "testing"

// A oneRecord has the same value under every key.
type oneRecord struct{ Tx }

func (oneRecord) Get(string) []byte {
	return []byte(`{"Editors":["mara","omar"],"Time":"2027-01-01T00:00:00Z"}`)
}

func TestSealingWhatIsStoredRewritesOnlyTheMarksAmongTheIDs(t *testing.T) {
	s := &Step{tx: oneRecord{}}
	for key, want := range map[string]bool{marksKey(0): true, marksKey(171): true, sentKey: false, withheldKey: false} {
		if stored, _, err := s.sealRecord(key, nil); (stored != nil) != want || err != nil {
			t.Errorf("%s becomes %q, %v", key, stored, err)
		}
	}
}
