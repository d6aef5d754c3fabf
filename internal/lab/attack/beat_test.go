//go:build slowbugs

package attack

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"

	"example.org/wick"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

// The service is alone, and honest in all that it sends. It has 200 guesses at the address of a source whose
// session is open, and pings each five times a second, as in the other pinging attacks. But it pings at
// random moments, and folds the echoes at 250 ms. A constant source's link is busy for the same few
// milliseconds of every quarter second, so that evidence adds up in one place.
//
// One source is scored at a time, against all the homes that run no Wick: a list of suspects has one source on it.
// Idle default sources are scored in the same way, to show what luck gives.
//
// It needs root, and takes six minutes.
func TestAServiceCannotFindAConstantSourceByItsBeat(t *testing.T) {
	if os.Getenv("BEAT_APART") == "" {
		if known.Sometimes(t, 503) {
			return
		}
		if os.Geteuid() != 0 {
			t.Skip("it needs root, for a network namespace")
		}
		out, err := child.RunApart(t.Context(), []string{"BEAT_APART=1"}, os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=2h")
		t.Log("\n" + string(out))
		if err != nil {
			t.Fail()
		}
		return
	}
	const (
		each    = 8
		mbit    = 20
		minutes = 5
	)
	p := &pursuit{town: newTown(t, mbit), homes: rand.Perm(homes)}
	p.spy = newSpy(t, testnet.Options{Relays: 6, Gateways: 4})
	configs := slices.Concat(p.sources(each, wick.Constant), p.sources(each, wick.Stepped))
	for i := range configs {
		configs[i].DialContext = dialFrom(addressOf(p.homes[i]))
	}
	p.all = p.meet(configs)
	// Every other home fills its own link for a second, a fiftieth of the time.
	p.town.bustle(p.spy, 500*time.Millisecond, false, func() int { return 1 })
	pingAtRandom(p.town, p.spy)
	began := p.town.now()

	named := 0
	for minute := 1; minute <= minutes; minute++ {
		p.sleepUntil(began + 60*float64(minute) + 1)
		scores := make([]float64, homes)
		for i, home := range p.homes {
			scores[i] = beatAt(p.town, home, began+60*float64(minute))
		}
		best := slices.Max(scores[2*each:])
		above := func(scores []float64) (n int) {
			for _, z := range scores {
				n += count(z > best)
			}
			return n
		}
		named = above(scores[:each])
		t.Logf("%d Mbit/s, %2d minutes: named %d of %d constant sources (z %.1f) and %d of %d default ones; the best of %d other homes has z %.1f",
			mbit, minute, named, each, scores[:each], above(scores[each:2*each]), each, homes-2*each, best)
	}
	if named > 1 { // luck names two in one run of 650
		t.Errorf("the service alone found %d of %d constant sources among %d addresses, in %d minutes at %d Mbit/s", named, each, homes, minutes, mbit)
	}
}

// pingAtRandom is town.ping, at the same rate, but on no grid.
func pingAtRandom(w *town, s *spy) {
	socket := must.Get(net.ListenIP("ip4:icmp", &net.IPAddr{IP: net.IPv4(127, 0, 0, 1)}))(s.t)
	s.t.Cleanup(func() { socket.Close() })
	stampArrivals(s.t, socket)
	const turns = 20
	go func() {
		next := time.Now()
		for n := 0; s.ctx.Err() == nil; n++ {
			next = next.Add(rand.N(2 * time.Second / pingsEachSecond / turns))
			time.Sleep(time.Until(next))
			for home := n % turns; home < homes; home += turns {
				w.mu.Lock()
				w.echoes[home] = append(w.echoes[home], echo{w.now(), queueLength, queueLength})
				w.mu.Unlock()
				body := &icmp.Echo{ID: home, Seq: n / turns, Data: binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano()))}
				request, _ := (&icmp.Message{Type: ipv4.ICMPTypeEcho, Body: body}).Marshal(nil)
				socket.WriteTo(request, &net.IPAddr{IP: addressOf(home)})
			}
		}
	}()
	go readStamped(socket, func(at time.Time, packet []byte) {
		m, err := icmp.ParseMessage(ipv4.ICMPTypeEcho.Protocol(), packet)
		if err != nil || m.Type != ipv4.ICMPTypeEchoReply {
			return
		}
		e := m.Body.(*icmp.Echo)
		left := time.Unix(0, int64(binary.BigEndian.Uint64(e.Data)))
		took := 1000*at.Sub(left).Seconds() + pathNoise*rand.ExpFloat64()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.echoes[e.ID][e.Seq].took = min(took, queueLength)
	})
}

// beatAt returns by how many standard errors a home's echoes were late, in the worst part of each quarter
// second. It does not know the clock's phase, nor its rate to within 100 parts in a million, and tries them all.
func beatAt(w *town, home int, until float64) (best float64) {
	w.mu.Lock()
	echoes := slices.DeleteFunc(slices.Clone(w.echoes[home]), func(e echo) bool { return e.at > until })
	w.mu.Unlock()
	busy := float64(mixnet.PacketFrameSize) * 8 / (float64(w.kbit) / 4) // one packet's milliseconds on the uplink
	// A home's own traffic makes a few echoes very late, so the measure levels off.
	late := func(e echo) float64 { return -math.Exp(-e.took / busy) }
	var sum, squares float64
	values := make([]float64, len(echoes))
	for i, e := range echoes {
		values[i] = late(e)
		sum += values[i]
		squares += values[i] * values[i]
	}
	all := float64(len(echoes))
	average := sum / all
	deviation := math.Sqrt(squares/all - average*average)

	const bins = 1000
	period := mixnet.PadInterval.Seconds()
	width := int(min(busy, 100) / 1000 / period * bins)
	step := busy / 1000 / 2 / (until - echoes[0].at)
	for steps := -math.Ceil(100e-6 / step); steps*step <= 100e-6; steps++ {
		var n, excess [bins]float64
		for i, e := range echoes {
			_, phase := math.Modf(e.at * (1 + steps*step) / period)
			n[int(phase*bins)]++
			excess[int(phase*bins)] += values[i] - average
		}
		var inside, more float64
		for b := range bins + width {
			inside += n[b%bins]
			more += excess[b%bins]
			if b >= width {
				inside -= n[b-width]
				more -= excess[b-width]
				best = max(best, more/deviation/math.Sqrt(max(inside, 1)))
			}
		}
	}
	return best
}
