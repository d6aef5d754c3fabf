package record

import (
	"bytes"
	"io"
	"slices"
	"testing"
)

func TestEveryLineIsDealtToTheDistrictOfItsSession(t *testing.T) {
	dir := t.TempDir()
	for process, events := range map[string][]Event{
		"source-1":  {{Ev: Named, Session: "s3", ID: "aa", Cell: 1}, {Ev: Opened, Session: "s3"}, {Ev: Sampled}},
		"intake-1":  {{Ev: Spent, Session: "aa"}, {Ev: Stocked, Session: "unclaimed"}, {Ev: Fault, Nodes: []string{"s3"}}},
		"intake-10": {{Ev: Discarded, Session: "aa"}}, // another host's
	} {
		w, err := Create(dir, process)
		if err != nil {
			t.Fatal(err)
		}
		w.Write(events...)
		w.Close()
	}
	own := []string{"source-1", "intake-1"}
	claims, err := Claims(dir, own, 2)
	if want := []Claim{{ID: "aa", Cell: 1, District: 1}}; err != nil || !slices.Equal(claims, want) {
		t.Fatalf("the claims are %v, want %v: %v", claims, want, err)
	}
	var dealt [2]bytes.Buffer
	if err := Deal(dir, own, claims, []io.Writer{&dealt[0], &dealt[1]}); err != nil {
		t.Fatal(err)
	}
	got := map[string][]int{}
	for district := range dealt {
		for line := range bytes.Lines(dealt[district].Bytes()) {
			got[eventOf(line)] = append(got[eventOf(line)], district)
		}
	}
	for ev, want := range map[string][]int{
		Named: {1}, Opened: {1}, Spent: {1}, Sampled: {0}, Fault: {0, 1}, Discarded: nil, Stocked: {District(Stocked, "unclaimed", 2)},
	} {
		if !slices.Equal(got[ev], want) {
			t.Errorf("%s went to the districts %v, want %v", ev, got[ev], want)
		}
	}
}
