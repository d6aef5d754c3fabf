package pressure

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
)

var standingNames = map[string]Standing{"firm": Firm, "guest": Guest, "known": Known, "stranger": Stranger, "idle": Idle, "unwanted": Unwanted}

// TestTranscripts plays the scripts in testdata, in a [world]. After a change that is meant, run it
// with -rewrite and read the difference. The commands:
//
//	node seats=N                               begins again, with default budgets
//	spool [keys=N] [mib=N] [disk=MIB]          what is kept, and the disk's spare room
//	streams mib=N standing=S                   a session holds so much memory
//	seat count=N standing=S [silent=D]         sessions that opened an hour ago
//	honest per_s=N                             sources dial, and each leaves a tip
//	dial [returning]                           one does
//	stranger cores=N trick=seats|save-up|churn|abandon|keys|bytes
//	leave                                      the stranger does
//	commits take=D
//	run for=D [every=D]                        prints what has happened
//	room                                       prints what each standing may add
//	who                                        prints the standings of those that are seated
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		var s script
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.printed.Reset()
			s.play(t, d)
			return s.printed.String()
		})
	})
}

type script struct {
	*world
	printed strings.Builder
}

func (s *script) play(t *testing.T, d *datadriven.TestData) {
	word := func(key string) (value string) {
		if d.HasArg(key) {
			d.ScanArgs(t, key, &value)
		}
		return value
	}
	number := func(key string, otherwise int) int64 {
		return must.Get(strconv.ParseInt(cmp.Or(word(key), fmt.Sprint(otherwise)), 10, 64))(t)
	}
	duration := func(key string, otherwise time.Duration) time.Duration {
		return must.Get(time.ParseDuration(cmp.Or(word(key), otherwise.String())))(t)
	}
	standing := word("standing")
	switch d.Cmd {
	case "node":
		s.world = newWorld(Config{Seats: int(number("seats", 0)), Memory: 512 << 20})
	case "spool":
		s.spool.Keys = number("keys", 0)
		s.spool.Spool = number("mib", 0) << 20
		s.spool.DiskSpare = number("disk", 1<<20) << 20
		s.step()
		s.printRoom()
	case "streams":
		s.m.Report(s.now, new(Account), Status{Standing: standingNames[standing], Memory: number("mib", 0) << 20})
		s.printRoom()
	case "seat":
		for range number("count", 1) {
			v := new(visitor)
			s.seat(v, standingNames[standing], s.now.Add(-time.Hour))
			v.present = !d.HasArg("silent")
			v.status.Heard = s.now.Add(-duration("silent", 0))
		}
	case "honest":
		s.arrivals = must.Get(strconv.ParseFloat(word("per_s"), 64))(t)
	case "dial":
		s.dial(d.HasArg("returning"))
	case "stranger":
		s.stranger.cores = float64(number("cores", 0))
		s.stranger.trick = word("trick")
	case "leave":
		s.leave()
	case "commits":
		s.commit = duration("take", 0)
	case "run":
		length := duration("for", 0)
		s.run(length, duration("every", length))
	case "room":
		s.printRoom()
	case "who":
		counts := s.m.counts
		fmt.Fprintf(&s.printed, "%d firm, %d guests, %d known, %d strangers, %d idle\n", counts[Firm], counts[Guest], counts[Known], counts[Stranger], s.m.idle())
	default:
		d.Fatalf(t, "no such command")
	}
}

func (s *script) run(length, every time.Duration) {
	for elapsed := tick; elapsed <= length; elapsed += tick {
		s.step()
		if elapsed%every != 0 {
			continue
		}
		state := s.m.State(s.now)
		slowest := s.tally.slowest
		for _, v := range s.arriving {
			if !v.dialled.IsZero() {
				slowest = max(slowest, s.now.Sub(v.dialled))
			}
		}
		fmt.Fprintf(&s.printed, "%6v  %6d seated, %2d bits, %4dk keys, %4d MiB;  %d tips in %.0f s and %d bits at most",
			elapsed, s.seated(), state.Price, s.spool.Keys/1000, s.spool.Spool>>20, s.tally.tips, slowest.Seconds(), s.tally.dearest)
		s.printIf(s.tally.refused > 0, ";  %d refused", s.tally.refused)
		s.printIf(s.tally.madeWay > 0, ";  %d made way", s.tally.madeWay)
		s.printIf(s.tally.added > 0, ";  the stranger adds %.0f a second", float64(s.tally.added)/every.Seconds())
		s.printIf(state.Rationed, ";  rationed")
		s.printIf(state.Strained, ";  strained")
		s.printIf(state.Overloaded, ";  overloaded")
		s.printed.WriteString("\n")
		s.tally = worldTally{}
	}
}

func (s *script) printIf(so bool, format string, args ...any) {
	if so {
		fmt.Fprintf(&s.printed, format, args...)
	}
}

func (s *script) printRoom() {
	bulk := map[stream.Admission]string{stream.Spare: "free", stream.Granted: "by grants", stream.Begun: "only if begun", stream.NoBulk: "stopped"}
	for _, name := range []string{"known", "firm", "stranger"} {
		room := s.m.Room(&Account{status: Status{Standing: standingNames[name]}})
		fmt.Fprintf(&s.printed, "%-9s uploads %s", name+":", bulk[room.Bulk])
		s.printIf(room.Few, ", few streams")
		s.printIf(room.Chat == stream.NoChat, ", no chat")
		s.printIf(room.Chat > 0 && room.Chat != stream.AnyChat, ", chat up to %d KiB", room.Chat>>10)
		s.printed.WriteString("\n")
	}
}
