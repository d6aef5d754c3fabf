package report

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

var start = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)

func at(seconds float64) int64 { return start.UnixMicro() + int64(math.Round(seconds*1e6)) }

func load(t testing.TB, name string, scale float64, sets ...string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(filepath.Join("..", "..", "..", "scenarios", name+".toml"), scale, sets)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// A story is a record written by hand, of a run of smoke with room for four blocks.
type story []record.Event

func (s *story) add(ev string, t float64, e record.Event) {
	e.Ev = ev
	e.T = at(t)
	if e.Session == "" {
		e.Session = "s0"
	}
	*s = append(*s, e)
}

func (s *story) chat(ev string, t float64, from string, seq int) {
	s.add(ev, t, record.Event{Stream: "chat", From: from, Seq: seq, Kind: "chat", Bytes: 10, SHA: fmt.Sprint("sha", seq)})
}

func (s *story) deliver(from string, seq int, sent, arrived float64) {
	s.chat(record.Send, sent, from, seq)
	s.chat(record.Recv, arrived, from, seq)
	s.chat(record.Acked, arrived+1, from, seq)
	s.chat(record.Kept, 999, from, seq)
}

func (s *story) stock(t float64, node, blocks string) {
	s.add(record.Stocked, t, record.Event{Node: node, Blocks: strings.Fields(blocks)})
}

func (s *story) fault(from, until float64, do string, nodes ...string) {
	s.add(record.Fault, from, record.Event{Do: do, Nodes: nodes})
	s.add(record.Undo, until, record.Event{Do: do, Nodes: nodes})
}

func (s *story) emptyLayer(from, until float64) {
	s.fault(from, until, scenario.Kill, "relay-2-0", "relay-2-1")
	s.fault(from-1, until+1, scenario.Blackhole, "relay-2-2")
}

// line finds one of the editor's lines.
func (s *story) line(ev string, seq int) *record.Event {
	return &(*s)[slices.IndexFunc(*s, func(e record.Event) bool { return e.Ev == ev && e.From == "editor" && e.Seq == seq })]
}

func (s *story) drop(seq int, evs ...string) {
	for _, ev := range evs {
		s.line(ev, seq).Ev = ""
	}
}

func soundStory() story {
	var s story
	s.add(record.Open, -5, record.Event{})
	s.add(record.Link, -5, record.Event{Node: "intake-0", Nodes: []string{"relay-1-0", "relay-3-2", "authority-1", "intake-1"}})
	s.stock(-5, "intake-0", "a b c d")
	s.add(record.Spent, 1, record.Event{Block: "a", Purpose: record.Data})
	s.add(record.Spent, 1, record.Event{Block: "b", Purpose: record.Receipt})
	s.add(record.Opened, 2.5, record.Event{Block: "a", Holds: 1.2e6})
	s.stock(3, "intake-0", "e f")
	for seq := range 3 {
		s.deliver("editor", seq, float64(seq+1), float64(2*seq+2))
	}
	s.deliver("source", 0, 4, 6)
	return s
}

func (s story) judge(t *testing.T, sets ...string) *Report {
	t.Helper()
	l := newLedger(Run{Scenario: load(t, "smoke", 1, append(sets, "sessions.capacity=4")...), Start: start, End: start.Add(110 * time.Second)})
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(len(s)) {
		l.add(&s[i])
	}
	r, err := l.judge().report(l.Scenario)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestPlantedBreaksAreCaught(t *testing.T) {
	for name, c := range map[string]struct {
		want  breach
		plant func(*story)
	}{
		"one block too many": {overCapacity, func(s *story) { s.stock(4, "intake-0", "g") }},
		"too many after a takeover": {overCapacity, func(s *story) {
			s.stock(4, "intake-1", "c d")
			s.stock(5, "intake-1", "g h i")
		}},
		"too many in the moment before a kill lands": {overCapacity, func(s *story) {
			s.fault(4, 5, scenario.Kill, "intake-0")
			s.stock(4.01, "intake-0", "g")
		}},
		"too many after a restart": {overCapacity, func(s *story) {
			s.fault(4, 5, scenario.Kill, "intake-0")
			s.stock(6, "intake-0", "g h i")
			s.stock(7, "intake-0", "j k")
		}},
		"too many in a session that is not audited": {overCapacity, func(s *story) {
			s.add(record.Sampled, 4, record.Event{Node: "intake-0", Sample: &record.Sample{HeldMax: 5}})
		}},
		"spent again by the next owner": {spentTwice, func(s *story) { s.add(record.Spent, 9, record.Event{Node: "intake-1", Block: "a"}) }},
		"opened again":                  {openedTwice, func(s *story) { s.add(record.Opened, 9, record.Event{Block: "a"}) }},
		"never sent":                    {invented, func(s *story) { s.drop(2, record.Send) }},
		"changed on the way":            {altered, func(s *story) { s.line(record.Recv, 1).SHA = "other" }},
		"changed on disk":               {altered, func(s *story) { s.line(record.Kept, 1).SHA = "other" }},
		"delivered twice":               {repeated, func(s *story) { s.chat(record.Recv, 9, "editor", 1) }},
		"delivered again after a crash": {repeated, func(s *story) {
			s.fault(7, 8, scenario.Kill, "s0")
			s.chat(record.Recv, 9, "editor", 2)
		}},
		"saved twice":                          {repeated, func(s *story) { s.chat(record.Kept, 999, "editor", 1) }},
		"overtaken":                            {disordered, func(s *story) { s.line(record.Recv, 1).T = at(9) }},
		"a gap":                                {skipped, func(s *story) { s.drop(1, record.Recv, record.Acked, record.Kept) }},
		"a gap at the head":                    {skipped, func(s *story) { s.drop(0, record.Send, record.Recv, record.Acked, record.Kept) }},
		"saved but never shown, with no crash": {skipped, func(s *story) { s.drop(1, record.Recv) }},
		"saved but never shown, with a crash": {skipped, func(s *story) {
			s.fault(4, 5, scenario.Kill, "s0")
			s.drop(1, record.Recv)
		}},
		"saved but never shown, by a node that was cut off": {skipped, func(s *story) {
			s.chat(record.Send, 10, "source", 1)
			s.fault(11, 12, scenario.Isolate, "intake-0")
			s.chat(record.Acked, 13, "source", 1)
			s.chat(record.Kept, 999, "source", 1)
			s.deliver("source", 2, 20, 21)
		}},
		"overtaken on another node": {disordered, func(s *story) {
			s.line(record.Recv, 1).T = at(9)
			s.line(record.Recv, 1).Node = "intake-1"
		}},
		"acknowledged and lost": {ackedNotKept, func(s *story) { s.drop(2, record.Kept) }},
		"lost by a session that then failed": {ackedNotKept, func(s *story) {
			s.drop(2, record.Recv, record.Kept)
			s.add(record.Failed, 9, record.Event{})
		}},
		"shown and lost": {recvNotKept, func(s *story) { s.drop(2, record.Acked, record.Kept) }},
		"resumes late": {stalled, func(s *story) {
			s.emptyLayer(10, 20)
			s.deliver("editor", 3, 15, 100)
		}},
		"never resumes": {stalled, func(s *story) {
			s.emptyLayer(10, 20)
			s.chat(record.Send, 15, "editor", 3)
		}},
		"a link to a gateway": {tooClose, func(s *story) { s.add(record.Link, 1, record.Event{Node: "intake-0", Nodes: []string{"gateway-1"}}) }},
		"a link to a source":  {tooClose, func(s *story) { s.add(record.Link, 1, record.Event{Node: "intake-0", Nodes: []string{"s7"}}) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := soundStory()
			c.plant(&s)
			r := s.judge(t)
			if len(r.Violations) != 1 || r.Violations[0].What != c.want.what || len(r.Violations[0].Evidence) == 0 || r.ExitCode() != 1 {
				t.Errorf("exit %d with %+v, want only %q", r.ExitCode(), r.Violations, c.want.what)
			}
		})
	}
}

func TestHardLuckBreaksNoPromise(t *testing.T) {
	for name, c := range map[string]struct {
		exit  int
		plant func(*story)
	}{
		"nothing": {0, func(*story) {}},
		"a takeover, with late lines from the old owner": {0, func(s *story) {
			s.stock(4, "intake-1", "e f")
			s.stock(5, "intake-1", "g h")
			s.add(record.Spent, 9, record.Event{Node: "intake-0", Block: "c"})
		}},
		"a restart with an empty reserve": {0, func(s *story) {
			s.fault(4, 5, scenario.Kill, "intake-0")
			s.stock(6, "intake-0", "g h i j")
		}},
		"blocks that came in the moment before a kill landed": {0, func(s *story) {
			s.fault(4, 5, scenario.Kill, "intake-0")
			s.add(record.Spent, 4.01, record.Event{Block: "c"})
			s.stock(4.02, "intake-0", "g")
			s.stock(6, "intake-0", "h i j k")
		}},
		"the same node loads the reserve again": {0, func(s *story) {
			s.stock(4, "intake-0", "e f")
			s.stock(5, "intake-0", "g h")
		}},
		"blocks that come and go in one instant": {0, func(s *story) {
			s.stock(4, "intake-0", "g h")
			s.add(record.Discarded, 4, record.Event{Blocks: []string{"c", "g"}})
		}},
		"two sessions name a block alike": {0, func(s *story) { s.add(record.Spent, 9, record.Event{Session: "s1", Block: "a"}) }},
		"resumes in time": {0, func(s *story) {
			s.emptyLayer(10, 20)
			s.deliver("editor", 3, 15, 30)
			s.deliver("editor", 4, 16, 100)
		}},
		"a second outage comes first": {0, func(s *story) {
			s.emptyLayer(10, 20)
			s.fault(21, 95, scenario.Pause, "intake-0")
			s.deliver("editor", 3, 15, 100)
		}},
		"fails openly in an outage": {3, func(s *story) {
			s.emptyLayer(10, 20)
			s.chat(record.Send, 15, "editor", 3)
			s.add(record.Failed, 30, record.Event{})
		}},
		"still on its way":     {3, func(s *story) { s.chat(record.Send, 15, "editor", 3) }},
		"came after the drain": {3, func(s *story) { s.deliver("editor", 3, 15, 111) }},
		"a live key dropped":   {3, func(s *story) { s.add(record.Unopened, 3, record.Event{Block: "b", Live: true}) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := soundStory()
			c.plant(&s)
			if r := s.judge(t); r.ExitCode() != c.exit {
				t.Errorf("exit %d, want %d: %s %+v", r.ExitCode(), c.exit, r.Verdict(), r.Violations)
			}
		})
	}
}

func TestFigures(t *testing.T) {
	s := soundStory()
	s.chat(record.Starved, 2, "editor", 1)
	s.emptyLayer(8, 12)
	s.deliver("editor", 3, 9, 17) // waits 8 s, 5 of them after the outage
	s.fault(18, 30, scenario.Kill, "s0")
	s.deliver("editor", 4, 19, 34) // waits 4 s from its source's return
	for ev, t := range map[string]float64{record.Send: 1, record.Recv: 11, record.Kept: 999} {
		s.add(ev, t, record.Event{Stream: "upload-0", From: "source", Kind: "upload", Bytes: 200 << 10, SHA: "doc"})
	}
	s.add(record.Open, 1, record.Event{Session: "s1"})
	s.add(record.Close, 2, record.Event{Session: "s1"})
	s.add(record.Open, 3, record.Event{Session: "s2"})
	s.add(record.Refused, 3, record.Event{Session: "s3"})
	// Half of the first sample falls in the warm-up.
	s.add(record.Sampled, 1, record.Event{Node: "relay-1-0", Sample: &record.Sample{Span: 2e6, CPU: 4e6, PeakRSS: 3 << 20, DroppedByFault: 8}})
	s.add(record.Sampled, 5, record.Event{Node: "source-0", Sample: &record.Sample{Span: 1e6, CPU: 1e6, Forward: 7, Issued: 6, CredentialBytesMax: 99}})

	var sets []string
	for key, want := range map[string]float64{
		"reply_wait_s.p50": 3, "reply_wait_s.max": 8, "reply_wait_s.count": 5, "reply_wait_s.worst_10s_p99": 8,
		"source_wait_s.p99": 2, "source_wait_s.count": 1, "upload_kib_s.p10": 20,
		"resume_s.max": 5, "resume_s.count": 1, "starved_share": 0.2,
		"sessions.peak": 2, "sessions.refused": 1,
		"blocks.issued": 6, "blocks.spent": 2, "blocks.per_message": 0.2, "blocks.held_max": 4, "credential_bytes_max": 99,
		"packets.forward": 7, "packets.reply": 2, "packets.dropped_by_fault": 4,
		"measured.loss_one_way": 0.5, "measured.one_way_s": 1.5, "measured.reply_hold_s": 0.45,
		"measured.asked_hold_s": 0.4, "measured.early_share": 0, "measured.queue_s": 0.15,
		"cores.relay": 0.1, "cores.source": 0.05, "cores.network": 0.1, "rss_mib_max.relay": 3,
	} {
		sets = append(sets, fmt.Sprintf("expect.%s={min=%v,max=%[2]v}", key, want))
	}
	if r := s.judge(t, sets...); r.ExitCode() != 0 {
		r.Print(t.Output())
		t.Fail()
	}
}

func TestOnlyTheWarmUpsBlocksAreLeftOutOfAMessagesCost(t *testing.T) {
	var s story
	s.deliver("editor", 0, 0, 30)
	for block, spent := range map[string]float64{"welcome": -0.001, "first": 0, "repair in the drain": 29} {
		s.add(record.Spent, spent, record.Event{Block: block, Purpose: record.Data})
	}
	if b := s.judge(t).Blocks; b.PerMessage != 2 || b.Spent != 3 {
		t.Errorf("%v blocks a message, of %d spent", b.PerMessage, b.Spent)
	}
}

func TestTheControlsAreShownBesideTheRest(t *testing.T) {
	var s story
	s.deliver("editor", 0, 1, 8)
	s.deliver("source", 0, 1, 6)
	for i := range s {
		s[i].Session = "s16"
	}
	s = append(s, soundStory()...)
	s.add(record.Sampled, -2, record.Event{Node: "source-0", Sample: &record.Sample{Span: 1e6, LagMax: 9e6}})
	s.add(record.Sampled, 2, record.Event{Node: "source-0", Sample: &record.Sample{Span: 1e6, LagMax: 5e5}})
	r := s.judge(t)
	got := r.Sources
	if got.Control != (Group{Spread{7, 7, 7, 1}, Spread{5, 5, 5, 1}}) || got.Shared != (Group{Spread{2, 3, 3, 3}, Spread{2, 2, 2, 1}}) || got.LagMax != 0.5 {
		t.Errorf("%+v", got)
	}
	if r.ReplyWait.Count != 4 {
		t.Errorf("the headline is over %d messages, and not those of both groups", r.ReplyWait.Count)
	}
}

func TestEveryFigureCanBeLimited(t *testing.T) {
	var sets []string
	for key := range scenario.Figures {
		sets = append(sets, "expect."+key+".min=0")
	}
	if r := (story{}).judge(t, sets...); len(r.Expect) != len(scenario.Figures) || r.ExitCode() != 0 {
		t.Errorf("%d limits of %d: %s", len(r.Expect), len(scenario.Figures), r.Verdict())
	}
}

// enact writes the record of an imaginary network that carries out a plan.
func enact(t testing.TB, s *scenario.Scenario, plan *scenario.Plan, messages []scenario.Message) (dir string) {
	dir = t.TempDir()
	w, err := record.Create(dir, "all")
	if err != nil {
		t.Fatal(err)
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for _, session := range plan.Sessions {
		w.Write(record.Event{Ev: record.Open, T: at(session.Open.Seconds()), Session: scenario.SessionName(session.Number)})
	}
	for _, f := range plan.Strikes {
		w.Write(record.Event{Ev: record.Fault, T: at(f.At.Seconds()), Do: f.Do, Nodes: f.Nodes},
			record.Event{Ev: record.Undo, T: at(f.Undo().Seconds()), Do: f.Do, Nodes: f.Nodes})
	}
	for second := -s.Warmup.Seconds(); second < s.Duration.Seconds()+30; second++ {
		for i, role := range roles {
			w.Write(record.Event{Ev: record.Sampled, T: at(second), Node: role + "-0", Sample: &record.Sample{Span: 1e6, CPU: int64(i*2e5) + rng.Int64N(1e5)}})
		}
	}
	last := map[streamID]int64{}
	for n, m := range messages {
		e := record.Event{Session: scenario.SessionName(m.Session), Stream: m.Stream(), From: m.From, Seq: m.Seq(), Kind: m.Kind(), Bytes: m.Bytes, SHA: fmt.Sprint(n)}
		id := streamID{e.Session, e.Stream, e.From}
		sent := m.At.Seconds()
		last[id] = max(last[id], at(sent+0.5+rng.ExpFloat64()/3))
		var lines []record.Event
		for ev, t := range map[string]int64{record.Send: at(sent), record.Recv: last[id], record.Acked: last[id] + 1e6, record.Kept: at(9999)} {
			e.Ev = ev
			e.T = t
			lines = append(lines, e)
		}
		for copy := range 5 {
			e := record.Event{Ev: record.Spent, T: at(sent), Session: e.Session, Block: fmt.Sprint(n, ".", copy)}
			lines = append(lines, e)
			e.Ev = record.Opened
			e.T = at(sent + 1.5)
			if rng.Float64() > 0.34 {
				lines = append(lines, e)
			}
		}
		w.Write(lines...)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	if err := record.Merge(dir, dir, nil); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestWriteCountsWhatWasPlannedAndNeverSent(t *testing.T) {
	s := load(t, "bad-disks", 0.01)
	plan := s.Draw(nil)
	dir := enact(t, s, plan, plan.Messages[:len(plan.Messages)-10])
	r, err := Write(dir, Run{Scenario: s, Plan: plan, Start: start, End: start.Add(s.Duration + 30*time.Second)})
	if err != nil {
		t.Fatal(err)
	}
	if r.Undelivered != 10 || r.ExitCode() != 3 {
		t.Errorf("%d undelivered, exit %d: %+v", r.Undelivered, r.ExitCode(), r.Violations)
	}

	text, _ := os.ReadFile(filepath.Join(dir, "report.json"))
	var written struct {
		Wait       map[string]any `json:"reply_wait_s"`
		Violations []Violation
	}
	if err := json.Unmarshal(text, &written); err != nil || written.Wait["max"] != nil || written.Wait["p50"] == nil || written.Violations == nil {
		t.Errorf("want a null maximum and an empty list of violations: %v\n%s", err, text)
	}
	page, _ := os.ReadFile(filepath.Join(dir, "report.html"))
	for text, want := range map[string]bool{"wipe intake-": true, "kill 5 × source": true, "<circle": true, "NaN": false, "ZgotmplZ": false, "http": false} {
		if strings.Contains(string(page), text) != want {
			t.Errorf("report.html contains %q: want %v", text, want)
		}
	}
}

func TestARunCannotPassByDoingNothing(t *testing.T) {
	s := load(t, "smoke", 0.1, "sessions.churn_per_s=0")
	for name, c := range map[string]struct {
		messages bool
		sessions int
		want     string
	}{
		"nobody opens":    {want: "nothing to judge, and 10 of the sessions never opened"},
		"nobody writes":   {sessions: 10, want: "but there was nothing to judge."},
		"one never opens": {sessions: 9, messages: true, want: "but 1 of the sessions never opened."},
	} {
		plan := &scenario.Plan{Sessions: s.Draw(nil).Sessions}
		if c.messages {
			plan.Messages = s.Draw(&scenario.Attendance{Late: map[int]time.Duration{9: scenario.Never}}).Messages
		}
		dir := enact(t, s, &scenario.Plan{Sessions: plan.Sessions[:c.sessions]}, plan.Messages)
		r, err := Write(dir, Run{Scenario: s, Plan: plan, Start: start, End: start.Add(s.Duration + s.Drain)})
		if err != nil {
			t.Fatal(err)
		}
		if r.ExitCode() != 3 || !strings.Contains(r.Verdict(), c.want) {
			t.Errorf("%s: exit %d: %s", name, r.ExitCode(), r.Verdict())
		}
	}
}

func BenchmarkNewsday(b *testing.B) {
	s := load(b, "newsday", 1)
	plan := s.Draw(nil)
	dir := enact(b, s, plan, plan.Messages)
	for b.Loop() {
		if _, err := Write(dir, Run{Scenario: s, Plan: plan, Start: start, End: start.Add(s.Duration + 30*time.Second)}); err != nil {
			b.Fatal(err)
		}
	}
}

func TestOpeningsAreTimedFromTheDial(t *testing.T) {
	s := soundStory()
	s.add(record.Dial, -9, record.Event{}) // in the warm-up, so not one that churn brings
	s.add(record.Dial, 1, record.Event{Session: "s1"})
	s.add(record.Open, 4, record.Event{Session: "s1"})
	s.add(record.Dial, 2, record.Event{Session: "s2"})
	s.add(record.Refused, 9, record.Event{Session: "s2"})
	got := s.judge(t).Open
	want := (Spread{P50: 3, P99: 3, Max: 3, Count: 1})
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	s.add(record.Dial, 3, record.Event{Session: "s3"})
	if got := s.judge(t).Open; got.Count != 2 || !got.Max.infinite() {
		t.Errorf("with a session that never opened, got %+v", got)
	}
}

func TestACellThatIsDownExcusesOnlyItsOwnSessions(t *testing.T) {
	for name, c := range map[string]struct {
		down []string // while the stream should be resuming
		exit int
	}{
		"its own cell":          {[]string{"intake-3", "intake-4"}, 0},
		"the other cell":        {[]string{"intake-0", "intake-1", "intake-2"}, 1},
		"a minority of its own": {[]string{"intake-0", "intake-1", "intake-3"}, 1},
	} {
		var s story
		s.add(record.Open, -5, record.Event{Cell: 1})
		s.emptyLayer(10, 20)
		s.fault(21, 95, scenario.Pause, c.down...)
		s.deliver("editor", 0, 15, 100)
		if r := s.judge(t, "network.intake=6"); r.ExitCode() != c.exit {
			t.Errorf("%s: exit %d, want %d: %+v", name, r.ExitCode(), c.exit, r.Violations)
		}
	}
}
