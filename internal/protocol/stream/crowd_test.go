package stream

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/wick/internal/protocol/limits"
)

func allowMost(intake *peer) {
	intake.SetRoom(Room{Bulk: WholeWindow, Chat: AnyChat, Streams: limits.MostStreams})
}

func crowdedPair(t *testing.T) (a, b *peer) {
	a, b = newPair(t)
	allowMost(b)
	a.hear(b.packet())
	return a, b
}

func TestOnlyTheSourceGetsTheStreamsThatTheIntakeAllows(t *testing.T) {
	a, b := crowdedPair(t)
	_, source := a.Next(true)
	_, intake := b.Next(true)
	if source != limits.MostStreams || intake != limits.MaxStreams {
		t.Fatalf("the source may open %d, and the intake %d", source, intake)
	}
	for range source {
		a.open(true, []byte("!"))
	}
	b.SetRoom(Room{Bulk: WholeWindow, Chat: AnyChat, Streams: limits.MostStreams, Few: true})
	b.hear(a.owed()...)
	if len(b.Streams()) > fewStreams {
		t.Errorf("an intake that is short of memory has taken %d", len(b.Streams()))
	}
	allowMost(b)
	settle(a, b)
	if len(b.Streams()) != source || b.Overhead() < (source-2*fewStreams)*connectionSize {
		t.Errorf("it has %d streams, which count as %d bytes", len(b.Streams()), b.Overhead())
	}
}

// Every other stream idles, so neither the reports nor the forgotten runs fit a packet.
func TestAnIdleCrowdDoesNotSlowAStream(t *testing.T) {
	a, b := crowdedPair(t)
	for i := range limits.MostStreams - 1 {
		s := a.open(false, nil)
		if i%2 == 0 {
			s.Close()
		}
	}
	settle(a, b)
	for _, s := range b.Streams() {
		if s.Status().EOF {
			s.Close()
		}
	}
	settle(a, b)
	for range 200 {
		id := a.open(false, []byte("?")).ID()
		a.Stream(id).CloseWrite()
		for trip := 0; a.Stream(id) != nil || b.Stream(id) != nil; trip++ {
			if trip == 3 {
				t.Fatalf("stream %d is unfinished after %d round trips", id, trip)
			}
			a.Plan(a.now, once{})
			b.hear(a.packet())
			if s := b.Stream(id); s != nil {
				s.Release(1)
				s.CloseWrite()
			}
			b.Plan(b.now, once{})
			a.hear(b.packet())
		}
	}
}

func TestACrowdKeepsItsPortsAndBytesThroughLossAndRestarts(t *testing.T) {
	for seed := range uint64(1) {
		r := rand.New(rand.NewPCG(seed, 77))
		a, b := crowdedPair(t)
		type wish struct {
			port    uint16
			content []byte
		}
		wishes := map[ID]wish{}
		send := func(from, to *peer) {
			from.symbol = room - maxDataHeader - 64 // a session leaves more than that for reports
			packets := append(from.owed(), from.packet())
			r.Shuffle(len(packets), func(i, j int) { packets[i], packets[j] = packets[j], packets[i] })
			for _, packet := range packets {
				to.hear(slices.Repeat([][]byte{packet}, r.IntN(3))...)
			}
		}
		for round := 0; len(wishes) < 300 || !a.Idle(); round++ {
			if round == 500 {
				t.Fatalf("seed %d: stalled with %d streams", seed, len(wishes))
			}
			for port := uint16(0); len(wishes) < 300 && a.TakesPort(); {
				if r.IntN(8) == 0 {
					port = []uint16{0, 22, 65535}[r.IntN(3)]
				}
				s, err := a.Open(len(wishes)%40 < 20)
				if err != nil {
					break
				}
				w := wish{port, noise(r.IntN(3) * r.IntN(500))}
				s.SetPort(port)
				a.must(s.Write(w.content))
				wishes[s.ID()] = w
			}
			send(a, b)
			send(b, a)
			if r.IntN(4) == 0 {
				a.must([]*peer{a, b}[r.IntN(2)].restart())
				allowMost(b)
			}
		}
		for id, w := range wishes {
			if s := b.Stream(id); s.Port() != w.port || !bytes.Equal(s.Peek(), w.content) {
				t.Fatalf("seed %d: stream %d has port %d for %d, and %d bytes of %d", seed, id, s.Port(), w.port, len(s.Peek()), len(w.content))
			}
		}
	}
}
