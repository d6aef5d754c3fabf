package intake

import (
	"testing"

	"example.org/wick/internal/protocol/session"
)

func TestATombIsReadBack(t *testing.T) {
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
	}
}

func TestAnAbortThatAnEarlierReleaseStoredStaysOne(t *testing.T) {
	if got := parseTomb(session.ID{}, []byte{byte(session.Aborted), 1}); got.cause != session.Aborted {
		t.Errorf("it is read as %+v", got)
	}
}
