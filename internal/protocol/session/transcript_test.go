package session

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"example.org/wick/internal/network/pace"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/internal/rigs/sim"
)

// TestTranscripts plays the scripts in testdata/transcripts, each of which shows one part of the
// policy at work. After a change that is meant, run it with -rewrite and read the difference.
//
// The network says that it loses a tenth at each hop, so both ends plan for that. It really loses
// only what a script drops. The commands:
//
//	start [capacity=N] [queue=D]                       a source begins to open a session
//	open [capacity=N]                                  the same, with a chat open, and all quiet again
//	ordeal seed=N                                      one of search_test.go, from its start to the first reply after it
//	show [replies] [packets] [rates]                   what later commands print
//	drop [replies] [packets]                           what the network loses from now on
//	write by=editor|source bytes=N [count=N gap=D] [bulk]
//	document by=editor|source bytes=N                  an upload or a download begins
//	network [loss=PERCENT] [queue=D] [uplink=N]        the real loss at a hop, queue, and packets a second
//	clock ahead=D                                      the intake's clock jumps
//	rates N N N N...                                   the view has other rates
//	lose tier=1|2|3|gateways count=N [for=D]           nodes die, and leave the view at once
//	restart [restored]                                 the service restarts, perhaps from a backup
//	run for=D
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		var s script
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.printed.Reset()
			s.play(t, d)
			return s.printed.String()
		})
	})
}

type script struct {
	w       *world
	chat    stream.ID
	began   time.Time // what times are counted from
	shown   map[string]bool
	level   pace.Level
	arrived func() bool // of the document under way
	printed strings.Builder
}

func (s *script) play(t *testing.T, d *datadriven.TestData) {
	switch d.Cmd {
	case "start", "open":
		s.start(t, d)
	case "ordeal":
		s.ordeal(t, d)
	case "show":
		s.shown = map[string]bool{}
		for _, arg := range d.CmdArgs {
			s.shown[arg.Key] = true
		}
	case "drop":
		replies := d.HasArg("replies")
		packets := d.HasArg("packets")
		s.w.Filter = func(reply bool) bool { return reply && !replies || !reply && !packets }
	case "write":
		s.write(t, d)
	case "document":
		s.document(t, d)
	case "network":
		s.network(t, d)
	case "clock":
		ahead := durationArg(t, d, "ahead", 0)
		s.w.config.NetworkTime = func(now time.Time) time.Time { return now.Add(ahead) }
	case "rates":
		s.setRates(t, d)
	case "lose":
		s.lose(t, d)
	case "restart":
		if d.HasArg("restored") {
			s.w.restoreIntake(time.Second)
		} else {
			s.w.restartIntake(time.Second)
		}
	case "run":
		s.w.until(durationArg(t, d, "for", 0), s.noteRate)
	default:
		t.Fatalf("%s: there is no command %q", d.Pos, d.Cmd)
	}
}

func intArg(t *testing.T, d *datadriven.TestData, key string, otherwise int) int {
	if d.HasArg(key) {
		d.ScanArgs(t, key, &otherwise)
	}
	return otherwise
}

func durationArg(t *testing.T, d *datadriven.TestData, key string, otherwise time.Duration) time.Duration {
	if !d.HasArg(key) {
		return otherwise
	}
	var text string
	d.ScanArgs(t, key, &text)
	value, err := time.ParseDuration(text)
	if err != nil {
		t.Fatalf("%s: %v", d.Pos, err)
	}
	return value
}

func (s *script) start(t *testing.T, d *datadriven.TestData) {
	c := lossy()
	c.Loss = 0
	c.config.Capacity = intArg(t, d, "capacity", 64)
	c.Queue = durationArg(t, d, "queue", 0)
	s.w = newWorld(t, 1, c)
	if d.Cmd == "open" {
		s.chat = s.w.open().chat(false)
		s.w.run(time.Minute)
		fmt.Fprintf(&s.printed, "the intake holds %d blocks\n", s.w.intake.Stock())
	}
	s.watch(s.w)
}

func (s *script) watch(w *world) {
	s.w = w
	s.began = w.Now
	s.level = w.source.Pacer.Level()
	w.onFlight = s.noteFlight
	w.onPacket = s.notePacket
	w.onNews = func(news string) { s.print("%s", news) }
	delivered := w.onDelivered
	w.onDelivered = func(to stream.Side, id stream.ID, upTo uint64) {
		if delivered != nil {
			delivered(to, id, upTo)
		}
		if !id.Bulk() {
			s.print("%s has %d bytes", [...]string{"the source", "the editor"}[to], upTo)
		}
	}
}

func (s *script) ordeal(t *testing.T, d *datadriven.TestData) {
	o := newOrdeal(t, uint64(intArg(t, d, "seed", 0)), s.watch)
	o.Loss = 0
	o.until(eventually, o.lastWord())
}

func (s *script) write(t *testing.T, d *datadriven.TestData) {
	var by string
	d.ScanArgs(t, "by", &by)
	side := map[string]stream.Side{"source": stream.Source, "editor": stream.Intake}[by]
	target := s.w.mux(side).Stream(s.chat)
	if d.HasArg("bulk") {
		target, _ = s.w.mux(side).Open(true)
	}
	for i := range intArg(t, d, "count", 1) {
		if i > 0 {
			s.w.until(durationArg(t, d, "gap", 0), s.noteRate)
		}
		s.w.write(side, target, intArg(t, d, "bytes", 0))
	}
	s.noteRate()
}

// document says what the bytes cost once they have all arrived.
func (s *script) document(t *testing.T, d *datadriven.TestData) {
	var by string
	d.ScanArgs(t, "by", &by)
	side := map[string]stream.Side{"source": stream.Source, "editor": stream.Intake}[by]
	s.w.tally = tally{}
	s.arrived = s.w.document(side, intArg(t, d, "bytes", 0))
	s.noteRate()
}

func (s *script) network(t *testing.T, d *datadriven.TestData) {
	s.w.Loss = float64(intArg(t, d, "loss", int(100*s.w.Loss))) / 100
	s.w.Queue = durationArg(t, d, "queue", s.w.Queue)
	if d.HasArg("uplink") {
		s.w.Uplink = &sim.Link{Rate: float64(intArg(t, d, "uplink", 0)), Depth: time.Minute}
	}
}

func (s *script) setRates(t *testing.T, d *datadriven.TestData) {
	var rates pace.Rates
	for _, arg := range d.CmdArgs {
		rate, err := strconv.ParseFloat(arg.Key, 64)
		if err != nil {
			t.Fatalf("%s: %v", d.Pos, err)
		}
		rates = append(rates, rate)
	}
	s.w.source.SetRates(rates)
}

// lose takes a tier's last nodes, so that the source's own gateways go last.
func (s *script) lose(t *testing.T, d *datadriven.TestData) {
	var name string
	d.ScanArgs(t, "tier", &name)
	tier := map[string]int{"1": 0, "2": 1, "3": 2, "gateways": sim.GatewayTier}[name]
	var which []int
	for i := range intArg(t, d, "count", 1) {
		which = append(which, s.w.Width(tier)-1-i)
	}
	s.w.Crash(tier, which, 0, durationArg(t, d, "for", time.Hour))
}

func (s *script) print(format string, args ...any) {
	fmt.Fprintf(&s.printed, "%6.2f  %s\n", s.w.Now.Sub(s.began).Seconds(), fmt.Sprintf(format, args...))
}

func (s *script) noteRate() bool {
	level := s.w.source.Pacer.Level()
	if level != s.level && s.shown["rates"] {
		s.print("the source sends %v packets a second", s.w.source.congestion.rates[level])
	}
	s.level = level
	if s.arrived != nil && s.arrived() {
		s.print("the document is in, after %d packets and %d blocks", s.w.tally.forward, s.w.tally.issued)
		s.arrived = nil
	}
	return false
}

func (s *script) noteFlight(b *Batch) {
	var spent [ForControl + 1]int
	for _, e := range b.Events {
		if e.Kind == Spent {
			spent[e.Purpose]++
		}
	}
	var parts []string
	for purpose, name := range [...]string{ForData: "data", ForRepair: "repair", ForControl: "receipt"} {
		if spent[purpose] > 0 {
			parts = append(parts, fmt.Sprint(spent[purpose], " ", name))
		}
	}
	if len(b.Changes) == 0 {
		parts = append(parts, "with no save")
	}
	if s.shown["replies"] {
		s.print("intake: %s; %d left", strings.Join(parts, ", "), s.w.intake.Stock())
	}
}

func (s *script) notePacket(message []byte) {
	if !s.shown["packets"] {
		return
	}
	kind, _, sealed, _ := unwrap(message)
	if kind == kindHello {
		hello, _ := ParseHello(sim.ServiceKEM, message)
		s.print("source: %s, %d blocks", map[bool]string{false: "hello", true: "knock"}[hello.Knock], len(hello.supply.Blocks))
		return
	}
	p, _ := parseBody(s.w.source.keys.forward.open(kind, sealed), false)
	what := map[bool]string{false: "report", true: "asks"}[p.ask]
	if p.supply != nil {
		kinds := [...]string{supply.Prompt: "blocks", supply.Patient: "patient blocks", supply.Probe: "blocks as a probe"}
		what += fmt.Sprint(", ", len(p.supply.Blocks), " ", kinds[p.supply.Kind])
	}
	s.print("source: %s", what)
}
