package record

import (
	"bytes"
	"errors"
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

func TestOnlyAHandshakeLeftForAnotherCellMayFailUncounted(t *testing.T) {
	first := Event{Ev: Named, T: 1, Session: "s0", ID: "first", Cell: 1}
	second := func(cell int) Event { return Event{Ev: Named, T: 3, Session: "s0", ID: "second", Cell: cell} }
	open := func(t int64, cell int) Event { return Event{Ev: Open, T: t, Session: "s0", Cell: cell} }
	failed := func(id string, again bool) Event { return Event{Ev: Failed, T: 9, Session: id, Again: again} }
	for name, c := range map[string]struct {
		events []Event
		want   string
	}{
		"left for another cell":        {[]Event{first, second(2), open(4, 2), failed("first", false)}, Dropped},
		"and found so on a disk":       {[]Event{first, second(2), open(4, 2), failed("first", true)}, Dropped},
		"the session that it moved to": {[]Event{first, second(2), open(4, 2), failed("second", false)}, Failed},
		"begun again in one cell":      {[]Event{first, second(1), open(4, 1), failed("first", false)}, Failed},
		"left after it had opened":     {[]Event{first, open(2, 1), second(2), failed("first", false)}, Failed},
		"never opened anywhere":        {[]Event{first, second(2), failed("first", false)}, Failed},
		"claimed by nobody":            {[]Event{first, second(2), open(4, 2), failed("third", false)}, Failed},
	} {
		dir := t.TempDir()
		w, err := Create(dir, "all")
		if err != nil {
			t.Fatal(err)
		}
		w.Write(c.events...)
		var got []string
		err = errors.Join(w.Close(), Merge(dir, dir, nil), Read(dir, func(e *Event) {
			if e.T == 9 {
				got = append(got, e.Ev)
			}
		}))
		if err != nil || !slices.Equal(got, []string{c.want}) {
			t.Errorf("%s: got %v, want %s: %v", name, got, c.want, err)
		}
	}
}
