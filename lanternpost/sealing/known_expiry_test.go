package sealing

import (
	"testing"

	"example.org/wick/internal/rigs/known"
)

// A source's screens have only the verdict to go by, and warn against a reply that is former or forged.
func TestAnExpiredListMakesNoStrangerOfAnEditor(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1029", "a present editor's reply is called") {
		return
	}
	o := newOffice(t)
	s, a, _, _ := o.begun()
	reply := o.write(a, KindReply, "go on")
	o.Began = o.List.Expires
	if verdict := s.Open(o.Trust, reply).Verdict; verdict == Former || verdict == Forged {
		t.Errorf("a present editor's reply is called %v", verdict)
	}
}
