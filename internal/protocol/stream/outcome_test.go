package stream

import (
	"flag"
	"math/rand/v2"
	"testing"
)

var outcomeSeeds = flag.Uint64("seeds", 300, "how many seeds TestWhatIsSaidOfADeliveryIsTrue tries")

// A reading is what has become of the bytes of one stream, as its reader's own disk and application know.
type reading struct{ stored, taken uint64 }

// One end writes to streams that the other reads. Either closes them, resets them or is killed, and packets are lost, late and repeated.
func TestWhatIsSaidOfADeliveryIsTrue(t *testing.T) {
	var acknowledged, dropped int
	for seed := range *outcomeSeeds {
		random := rand.New(rand.NewPCG(seed, 72))
		writer, reader := newPair(t)
		fleeting := seed%3 == 1
		diskless := seed%3 == 2
		if diskless {
			writer, reader = reader, writer
		}
		start := func() {
			if fleeting {
				reader.SetFleeting()
			}
			if diskless {
				writer.SetDiskless()
				reader.SetDiskless()
			}
		}
		start()
		ends := []*peer{writer, reader}
		var flying [2][][]byte
		written := map[ID]uint64{}
		readings := map[ID]reading{}
		note := func() {
			for _, s := range reader.Streams() {
				readings[s.id] = reading{s.in.log.end(), readings[s.id].taken}
			}
		}
		for step := range 200 {
			side := random.IntN(2)
			p := ends[side]
			var s *Stream
			if streams := p.Streams(); len(streams) > 0 {
				s = streams[random.IntN(len(streams))]
			}
			switch act := random.IntN(20); {
			case act < 5:
				flying[side] = append(flying[side], append(p.owed(), p.packet())...)
			case act < 11 && len(flying[1-side]) > 0:
				packets := flying[1-side]
				p.must(p.take(packets[max(len(packets)-1-random.IntN(4), 0)], false, false))
			case act == 11 && p == writer && len(written) < 6:
				written[p.open(false, nil).id] = 0
			case act == 12:
				p.save()
				p.must(p.restart())
				start()
			case s == nil:
			case act == 13:
				[]func(){s.CloseWrite, s.Close, s.Reset}[random.IntN(3)]()
			case p == writer && s.Write([]byte("ab")) == nil:
				written[s.id] += 2
			case p == reader && s.Unreleased() > 0:
				readings[s.id] = reading{s.in.log.end(), s.in.log.start + 1}
				s.Release(1)
			}
			note()
			if step%20 != 19 {
				continue
			}
			cuts := writer.AllCuts()
			for id, length := range written {
				r := readings[id]
				for _, end := range []uint64{r.taken, r.taken + 1, r.stored, r.stored + 1} {
					if end == 0 || end > length {
						continue
					}
					safe := end <= r.stored && (end <= r.taken || !fleeting && !diskless)
					if cuts.Spare(id, end) {
						acknowledged++
					}
					if cuts.Dropped(id, end) {
						dropped++
					}
					if cuts.Spare(id, end) && (!safe || cuts.Diskless() != diskless) || cuts.Dropped(id, end) && safe {
						t.Fatalf("seed %d, step %d: of byte %d of stream %d, whose reader has %+v, the writer says %q", seed, step, end, id, r, cuts)
					}
				}
			}
		}
	}
	if acknowledged == 0 || dropped == 0 {
		t.Errorf("%d were acknowledged, and %d dropped", acknowledged, dropped)
	}
}
