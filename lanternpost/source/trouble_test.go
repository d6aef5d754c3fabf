package source

import (
	"testing"

	"example.org/wick"
)

func TestEachKindOfTroubleHasItsOwnWords(t *testing.T) {
	titles := map[string]bool{connection(wick.Status{}, nil).Title: true}
	for _, trouble := range []error{
		wick.ErrProxy, wick.ErrProxyBlocked, wick.ErrUnreachable, wick.ErrPortRefused, wick.ErrNetworkFile,
		wick.ErrClock, wick.ErrNetworkDown, wick.ErrUnknownService, wick.ErrServiceDown, wick.ErrBusy,
	} {
		c := connection(wick.Status{Trouble: trouble}, nil)
		if titles[c.Title] || troubles[trouble].advice == "" {
			t.Errorf("%q is told as %+v", trouble, c)
		}
		titles[c.Title] = true
	}
}
