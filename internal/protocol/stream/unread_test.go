package stream

import "testing"

// trade passes what each end owes, once, with its answers. An end that waits for a reading never goes quiet.
func trade(a, b *peer) {
	for _, ends := range [][2]*peer{{a, b}, {b, a}} {
		for _, packet := range ends[0].owed() {
			ends[1].hear(packet)
			ends[0].hear(ends[1].packet())
		}
	}
}

// restartBoth restarts a source, and a service that is fleeting.
func restartBoth(a, b *peer) {
	for _, p := range []*peer{a, b} {
		p.save()
		p.must(p.restart())
	}
	b.SetFleeting()
}

// halfRead returns a stream of eight bytes, of which a fleeting service has saved all and read three.
func halfRead(t *testing.T, bulk bool) (a, b *peer, id ID) {
	a, b = newPair(t)
	b.SetFleeting()
	b.SetRoom(Room{Bulk: Spare, Chat: AnyChat})
	id = a.open(bulk, []byte("an order")).id
	a.Stream(id).CloseWrite()
	trade(a, b)
	b.Stream(id).Release(3)
	return a, b, id
}

func TestOnlyWhatAFleetingServiceHasReadIsAcknowledged(t *testing.T) {
	for _, bulk := range []bool{false, true} {
		a, b, id := halfRead(t, bulk)
		expect := func(want uint64) {
			t.Helper()
			if got := a.Stream(id).Status().Acked; got != want {
				t.Fatalf("%d bytes are acknowledged, and %d were read", got, want)
			}
		}
		expect(0)
		trade(a, b)
		expect(3)
		restartBoth(a, b)
		expect(3)
		if !a.AwaitsReading() || len(a.owed()) == 0 || a.Stream(id).out.log.length() > 0 {
			t.Error("the source should go on asking, and send no byte again")
		}
		old := b.packet()
		b.Stream(id).Release(5)
		if !b.Widened() {
			t.Error("the service does not say unasked that it has read all")
		}
		settle(a, b)
		a.must(a.take(old, false, false))
		expect(8)
		restartBoth(a, b)
		expect(8)
	}
}

func TestWhatAFleetingServiceHasDroppedIsNeverAcknowledged(t *testing.T) {
	for _, drop := range []func(*Stream){(*Stream).Close, (*Stream).Reset} {
		a, b, id := halfRead(t, true)
		drop(b.Stream(id))
		restartBoth(a, b)
		settle(a, b)
		restartBoth(a, b)
		if cuts := a.AllCuts(); !cuts.Spare(id, 3) || cuts.Spare(id, 4) {
			t.Errorf("three bytes were read, and the source remembers %q", cuts)
		}
	}
}
