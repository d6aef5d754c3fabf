package stream

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/limits"
)

// room is the size of a test's packets.
const room = 600

// once sends everything once, and again a second later.
type once struct{}

func (once) Packets(_ Importance, need int) (must, want float64) { return float64(need), float64(need) }
func (once) PieceSpan() float64                                  { return MaxNeed }
func (once) RepairSpan() float64                                 { return MaxNeed }
func (once) Retry(_, last time.Time) time.Time                   { return last.Add(time.Second) }

// A peer is a Mux with a disk and a clock.
type peer struct {
	*Mux
	t    testing.TB
	now  time.Time
	disk map[string][]byte
}

func newPeer(t testing.TB, side Side) *peer {
	return &peer{New(side, room), t, time.Unix(1, 0), map[string][]byte{}}
}

func newPair(t testing.TB) (a, b *peer) { return newPeer(t, Source), newPeer(t, Intake) }

func (p *peer) must(err error) {
	if err != nil {
		p.t.Helper()
		p.t.Fatal(err)
	}
}

func (p *peer) open(bulk bool, content []byte) *Stream {
	s, err := p.Open(bulk)
	p.must(err)
	p.must(s.Write(content))
	return s
}

func (p *peer) save() {
	changes, mark := p.Flush(nil)
	for _, c := range append(changes, Change{"state", p.AppendState(nil)}) {
		p.disk[c.Key] = bytes.Clone(c.Value)
		if c.Value == nil {
			delete(p.disk, c.Key)
		}
	}
	mark.Saved()
}

// restart goes back to what was saved.
func (p *peer) restart() error {
	var entries []Change
	for _, key := range slices.Sorted(maps.Keys(p.disk)) {
		entries = append(entries, Change{key, p.disk[key]})
	}
	diskless := p.diskless // which the session saves
	p.Mux = New(p.side, room)
	p.diskless = diskless
	r := wire.NewReader(p.disk["state"])
	p.Restore(r, entries)
	return r.Err()
}

// packet returns the next packet, whether or not one is owed.
func (p *peer) packet() []byte {
	p.save()
	b, _ := p.Fill(p.now, Order{Room: room, Worth: 1, Bulk: true})
	if len(b) > room {
		p.t.Fatalf("a packet of %d bytes", len(b))
	}
	return b
}

// owed lets a retry's time pass, and returns the packets that are then owed.
func (p *peer) owed() (packets [][]byte) {
	p.now = p.now.Add(time.Second)
	for p.Plan(p.now, once{}) != (Backlog{}) {
		packets = append(packets, p.packet())
		if len(packets) > 100_000 {
			p.t.Fatal("no end of packets")
		}
	}
	return packets
}

func (p *peer) take(packet []byte, newest, tight bool) error {
	var f Frames
	r := wire.NewReader(packet)
	f.Parse(r)
	if r.Err() != nil {
		return r.Err()
	}
	if tight {
		defer p.SetRoom(p.room)
		p.SetRoom(Room{Bulk: NoBulk, Chat: min(p.room.Chat, limits.InteractiveWindow)})
	}
	_, err := p.Receive(&f, newest)
	return err
}

func (p *peer) hear(packets ...[]byte) {
	for _, packet := range packets {
		p.must(p.take(packet, true, false))
	}
}

// settle exchanges packets, each of them answered, until none is owed.
func settle(a, b *peer) {
	for range 1000 {
		quiet := true
		for _, ends := range [][2]*peer{{a, b}, {b, a}} {
			for _, packet := range ends[0].owed() {
				ends[1].hear(packet)
				ends[0].hear(ends[1].packet())
				quiet = false
			}
		}
		if quiet {
			return
		}
	}
	a.t.Fatal("the two ends never went quiet")
}

func noise(size int) []byte {
	p := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(p)
	return p
}
