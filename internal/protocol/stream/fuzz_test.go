package stream

import (
	"bytes"
	"testing"
	"time"

	"example.org/wick/internal/base/wire"
)

// busy returns two ends in mid-conversation, and the packets that the first has just sent.
func busy(t testing.TB) (a, b *peer, packets [][]byte) {
	a, b = newPair(t)
	chat := a.open(false, noise(40))
	b.open(false, noise(40))
	settle(a, b)
	b.must(b.Stream(chat.ID()).Write(noise(900)))
	a.hear(b.owed()[0])
	a.must(chat.Write(noise(30)))
	a.open(true, noise(1000)).CloseWrite()
	return a, b, a.owed()
}

// exercise does all that an application can, and checks what must hold in any state. It returns how many packets that took.
func (p *peer) exercise(action byte) int {
	if streams := p.Streams(); len(streams) > 0 {
		switch s := streams[int(action>>3)%len(streams)]; action & 7 {
		case 1:
			_ = s.Write(noise(700))
		case 2:
			s.Release(20)
		case 3:
			s.CloseWrite()
		case 4:
			s.Close()
		case 5:
			s.Reset()
		}
	}
	packets := append(p.owed(), p.packet())
	for _, packet := range packets {
		r := wire.NewReader(packet)
		new(Frames).Parse(r)
		p.must(r.Err())
	}
	if at := p.Retry(once{}); !at.IsZero() && !at.After(p.now) {
		p.t.Fatal("a deadline has passed, with nothing to do")
	}
	for _, s := range p.Streams() {
		if st := s.Status(); st.Room < 0 || st.Acked > st.Written || st.Received-st.Released > s.id.window() || s.in.pending < 0 {
			p.t.Fatalf("stream %d is at %+v", s.id, st)
		}
	}
	return len(packets)
}

// FuzzHostilePeer feeds an end packets from a peer that has the keys and may say anything. The
// input is steps of an action and a packet.
func FuzzHostilePeer(f *testing.F) {
	_, _, packets := busy(f)
	for action := range byte(8) {
		var script []byte
		for _, packet := range packets {
			script = wire.AppendBlob(append(script, action), packet)
		}
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		_, b, _ := busy(t)
		sent := 0
		for r := wire.NewReader(script); r.More(); {
			action := r.Bytes(1)[0]
			_ = b.take(r.Blob(), action&0x40 == 0, action&0x80 != 0)
			// Each step is a retry's time, in which all is sent again. Hundreds would outlast what the fuzzer allows an input.
			if sent > 10_000 {
				b.now = b.now.Add(-time.Second)
			}
			sent += b.exercise(action)
			state := b.AppendState(nil)
			live := b.Mux
			b.must(b.restart())
			if !bytes.Equal(b.AppendState(nil), state) {
				t.Fatal("the state changed on its way through the disk")
			}
			if action&7 != 7 {
				b.Mux = live
			}
		}
	})
}

// FuzzRestore restores an end from damaged state. Whatever is accepted must be safe to use.
func FuzzRestore(f *testing.F) {
	a, _, _ := busy(f)
	f.Add(a.disk["state"], chunkKey(outbound, 0, 70), noise(30), byte(1))
	f.Add(New(Source, room).AppendState(nil), "", []byte{}, byte(0))
	f.Fuzz(func(t *testing.T, state []byte, key string, chunk []byte, action byte) {
		a, b, _ := busy(t)
		a.disk[key] = chunk
		a.disk["state"] = state
		if a.restart() != nil {
			return
		}
		_, _ = a.Open(false)
		_ = a.take(b.packet(), true, false)
		a.exercise(action)
	})
}
