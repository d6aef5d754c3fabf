package intake

import (
	"testing"

	"example.org/wick/internal/protocol/session"
)

// An earlier release sees a loss only in a cause worse than a close, or in a tomb of two bytes.
func TestATombTellsEveryReleaseOfALoss(t *testing.T) {
	const cuts = " 0 0\n 4 0\n"
	for _, want := range []tomb{
		{cause: session.Closed},
		{cause: session.Closed, cuts: cuts},
		{cause: session.Closed, unsaid: true},
		{cause: session.Closed, unsaid: true, cuts: cuts},
		{cause: session.Aborted},
		{cause: session.Aborted, cuts: cuts},
	} {
		saved := want.marshal()
		if got := parseTomb(session.ID{}, saved); got != want {
			t.Errorf("%+v is read back as %+v", want, got)
		}
		seen := session.Cause(saved[0]) > session.Closed || len(saved) == 2
		if lost := want.unsaid || want.cause > session.Closed; seen != lost {
			t.Errorf("whether an earlier release sees a loss in %+v is %v", want, seen)
		}
	}
}

func TestAnAbortThatAnEarlierReleaseStoredStaysOne(t *testing.T) {
	if got := parseTomb(session.ID{}, []byte{byte(session.Aborted), 1}); got.cause != session.Aborted {
		t.Errorf("it is read as %+v", got)
	}
}
