package intakeport

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/hop/watermark"
	"example.org/wick/sphinx"
)

func TestOnlyARelaysOwnSilenceEndsTheWaitForWatermarks(t *testing.T) {
	for name, c := range map[string]struct {
		answerAfter [2]time.Duration
		heldUp      time.Duration // at each look
		heard       bool
	}{
		"the relays are slow": {[2]time.Duration{2 * time.Second, 4 * time.Second}, 0, true},
		"the node is starved": {[2]time.Duration{8 * time.Second, 8 * time.Second}, 50 * time.Millisecond, true},
		"one relay is silent": {[2]time.Duration{0, 4 * time.Second}, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Server{records: records{byRelay: map[sphinx.NodeID]watermark.Record{}}}
			for relay, after := range c.answerAfter {
				defer time.AfterFunc(after, func() { s.Recorded(sphinx.NodeID(relay), watermark.Record{Complete: true}) }).Stop()
			}
			err := s.records.await(t.Context(), func() []sphinx.Ref {
				time.Sleep(c.heldUp)
				return []sphinx.Ref{{Node: 0}, {Node: 1}}
			})
			if (err == nil) != c.heard {
				t.Errorf("when %s, the wait gives %v", name, err)
			}
		})
	}
}

func TestAnIncompleteRecordHidesNoOtherRelaysMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{records: records{byRelay: map[sphinx.NodeID]watermark.Record{0: {}}}}
		time.AfterFunc(time.Second, func() { s.Recorded(1, watermark.Record{Complete: true, Marks: make([]watermark.Mark, 1)}) })
		err := s.records.await(t.Context(), func() []sphinx.Ref { return []sphinx.Ref{{Node: 0}, {Node: 1}} })
		if marks, _ := s.Watermarks(); err != errIncomplete || len(marks) != 1 {
			t.Errorf("the wait gives %v, and %d marks", err, len(marks))
		}
	})
}
