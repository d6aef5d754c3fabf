package source

import (
	"testing"

	"example.org/wick"
	"example.org/wick/lanternpost/words"
)

func TestEachKindOfTroubleHasItsOwnWords(t *testing.T) {
	titles := map[string]bool{connection(words.English, wick.Status{}, nil).Title: true}
	for _, trouble := range []error{
		wick.ErrProxy, wick.ErrProxyBlocked, wick.ErrUnreachable, wick.ErrPortRefused, wick.ErrNetworkFile,
		wick.ErrClock, wick.ErrNetworkDown, wick.ErrUnknownService, wick.ErrServiceDown, wick.ErrBusy,
	} {
		c := connection(words.English, wick.Status{Trouble: trouble}, nil)
		if titles[c.Title] || troubles[trouble].advice == nil {
			t.Errorf("%q is told as %+v", trouble, c)
		}
		titles[c.Title] = true
	}
}
