package report

import (
	"fmt"
	"strings"
	"testing"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

func TestASlowReplySaysWhereItsTimeWent(t *testing.T) {
	s := soundStory()
	spend := func(t float64, block, route string) {
		s.add(record.Spent, t, record.Event{Block: block, Purpose: record.Data})
		s.add(record.Routed, 0, record.Event{Block: block, Nodes: strings.Fields(route)})
	}
	s.fault(10, 11, scenario.Kill, "relay-2-0", "gateway-0")
	s.fault(10, 50, scenario.Blackhole, "relay-2-1")
	s.deliver("editor", 3, 20, 44.5)
	s.add(record.Taken, 23, record.Event{Stream: "chat", From: "editor", Seq: 3, Took: 2e6})
	spend(20.5, "for an earlier message", "")
	s.add(record.Dry, 23, record.Event{})
	spend(26, "through a relay with new keys", "relay-2-0")
	spend(26, "through a silent one", "relay-2-1")
	spend(30, "through a gateway that is back", "relay-2-2 gateway-0")
	spend(39, "lost", "relay-2-2")
	spend(39, "dead", "relay-2-1")
	spend(43, "the one", "")
	spend(44, "too late", "")
	s.add(record.Opened, 44.5, record.Event{Block: "the one"})
	s.add(record.Opened, 46, record.Event{Block: "too late"})
	s.chat(record.Send, 100, "editor", 4)

	slowest := s.judge(t).Slowest
	for i, want := range []string{
		"4 waited never: [10 0 0 0 0 0] ",
		"3 waited 24.5: [1 2 3 6 11 1.5] 6.0: 2/2/0 · 10.0: 1/0/0 · 19.0: 2/1/0 · 23.0: 1/0/1 · 24.0: 1/0/1",
	} {
		if got := fmt.Sprintf("%d waited %v: %v %s", slowest[i].Seq, slowest[i].Wait, slowest[i].Parts(), slowest[i].Story()); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestEveryReplyIsSplitIntoPhases(t *testing.T) {
	var s story
	s.add(record.Open, -5, record.Event{})
	s.deliver("editor", 0, 20, 41)
	s.add(record.Taken, 23, record.Event{Stream: "chat", From: "editor", Seq: 0, Took: 2e6})
	s.add(record.Spent, 23, record.Event{Block: "lost", Purpose: record.Data})
	s.add(record.Spent, 26, record.Event{Block: "the one", Purpose: record.Data})
	s.add(record.Opened, 35, record.Event{Block: "the one", Holds: 4e6})
	s.chat(record.Send, 100, "editor", 1) // which never arrives

	got := s.judge(t).Phases
	for i, name := range phaseNames {
		if want := Figure(i + 1); got[name] != (Phase{want, want, want, want, want}) {
			t.Errorf("%s is %v, and should be %v", name, got[name], want)
		}
	}
}
