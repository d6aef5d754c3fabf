package mailbox

import (
	"testing"

	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

type countingLink struct{ frames int }

func (l *countingLink) Close() error { return nil }

func (l *countingLink) Send(link.Kind, ...[]byte) error {
	l.frames++
	return nil
}

// In `blackout` some 350 replies a second reach each gateway before their sources do. This is twice that.
func TestARestartedGatewayParksEveryReplyOfABusyDay(t *testing.T) {
	replies := 700 * int(limits.ParkedFor.Seconds())
	stub := func(i int) sphinx.Stub { return sphinx.Stub{1, byte(i), byte(i >> 8)} }
	o := NewOffice(new(node.Counters))
	for i := range replies {
		o.deliver(&node.Packet{Stub: stub(i), Due: o.now})
	}
	var sources countingLink
	for i := range replies {
		o.Open(&sources, mixnet.Hello{}).SetStubs([]mixnet.Stub{{Stub: stub(i)}})
	}
	if sources.frames != replies {
		t.Errorf("%d replies of %d were delivered", sources.frames, replies)
	}
	o.Open(&sources, mixnet.Hello{}).SetStubs([]mixnet.Stub{{Stub: stub(replies - 1)}})
	o.expire(o.now.Add(2 * limits.ParkedFor))
	if dropped := o.counters.Dropped[node.DropKey].Load(); sources.frames > replies || dropped > 0 {
		t.Errorf("a reply was delivered twice, or %d count as dropped", dropped)
	}
}
