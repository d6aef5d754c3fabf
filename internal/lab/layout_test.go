package lab

import (
	"fmt"
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/lab/scenario"
	"example.org/wick/internal/network/netfile"
)

func TestLayoutGivesEachRoleToItsHosts(t *testing.T) {
	sc, err := scenario.Load("../../scenarios/newsday.toml", 1, []string{`duration="60s"`})
	if err != nil {
		t.Fatal(err)
	}
	list := "# the large ones\na intake\nb intake\nc intake\nd source editor\ne source\n\n"
	for i := range 165 {
		list += fmt.Sprintf("small%d\n", i)
	}
	hosts, err := ParseHosts(list)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	l, err := NewLayout(dir, sc, hosts)
	if err != nil {
		t.Fatal(err)
	}

	load := map[string]int{}
	for _, p := range l.Processes {
		load[hosts[p.Host].Name]++
	}
	maps.DeleteFunc(load, func(_ string, n int) bool { return n == 1 })
	if want := map[string]int{"d": 9, "e": 9}; !maps.Equal(load, want) {
		t.Errorf("hosts with several processes: %v, want %v", load, want)
	}
	got := len(l.owners())
	want := len(l.Processes) + 3*sc.Network.Intake
	if got != want {
		t.Errorf("%d addresses, want %d", got, want)
	}
	if again, err := LoadLayout(dir); err != nil || !reflect.DeepEqual(again.Processes, l.Processes) || again.Service != l.Service {
		t.Errorf("the layout did not come back from its folder: %v", err)
	}
	if roster, err := netfile.LoadRoster(l.path(rosterFile)); err != nil || len(roster.Nodes) != 165 {
		t.Errorf("the roster: %v", err)
	}
	if _, err := NewLayout(dir, sc, hosts); err == nil {
		t.Error("a plan was written over another")
	}
	if _, err := NewLayout(t.TempDir(), sc, hosts[:5]); err == nil || !strings.Contains(err.Error(), "no host takes") {
		t.Errorf("with no host for the nodes: %v", err)
	}
}

func TestIntakeNodesFormCellsOfThree(t *testing.T) {
	sc, err := scenario.Load("../../scenarios/smoke.toml", 1, []string{"network.intake=9", "sessions.admit=10"})
	if err != nil {
		t.Fatal(err)
	}
	l, err := NewLayout(t.TempDir(), sc, thisMachine())
	if err != nil {
		t.Fatal(err)
	}
	admitted := 0
	for i, p := range l.withRole(scenario.Intake) {
		cfg := l.intakeConfig(p, "")
		if int(cfg.Cell) != i/3 || len(cfg.Peers) != 2 {
			t.Errorf("%s is in cell %d, with the peers %v", p.Name, cfg.Cell, cfg.Peers)
		}
		if i%3 == 0 {
			admitted += cfg.Admit
		}
	}
	if admitted != 10 {
		t.Errorf("the cells admit %d between them", admitted)
	}
}

func TestParseHostsNamesTheLine(t *testing.T) {
	if _, err := ParseHosts("a relay\nb relays\n"); err == nil || !strings.HasPrefix(err.Error(), "line 2:") {
		t.Errorf("got %v", err)
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a relay gateway # small\n\nb\n")
	f.Fuzz(func(t *testing.T, text string) {
		if hosts, err := ParseHosts(text); err == nil && (len(hosts) == 0 || hosts[0].Name == "") {
			t.Errorf("accepted %q as %v", text, hosts)
		}
	})
}

func TestANetworkThatIsOnlyUpMayHaveCells(t *testing.T) {
	sc, err := scenario.Load("../../scenarios/newsday.toml", 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	sc.Network.Intake = 6
	l, err := planUp(t.TempDir(), sc.Network)
	if err != nil {
		t.Fatal(err)
	}
	if cells := l.cells(); len(cells) != 2 {
		t.Errorf("six intake nodes make %d cells", len(cells))
	}
}

func TestANetworkThatIsOnlyUpTakesAnyNumberOfIntakeNodes(t *testing.T) {
	network := scenario.Network{Relays: [3]int{1, 1, 1}, Gateways: 1, Authorities: 1, Intake: 4, MixDelay: time.Second, KeyLifetime: time.Hour}
	l, err := NewLayout(t.TempDir(), &scenario.Scenario{Network: network}, thisMachine())
	if err != nil {
		t.Fatal(err)
	}
	if cells := l.cells(); len(cells) != 1 {
		t.Errorf("four nodes make the cells %v", cells)
	}
}

func TestReadersGoToTheirOwnHostsIfAnyAreNamed(t *testing.T) {
	sc, err := scenario.Load("../../scenarios/crowd-dozing.toml", 0.02, []string{"network.intake=6"})
	if err != nil {
		t.Fatal(err)
	}
	for list, want := range map[string]int{"a\nb source\nc reader": 2, "a\nb source": 1} {
		hosts, err := ParseHosts(list)
		if err != nil {
			t.Fatal(err)
		}
		l := &Layout{Scenario: sc, Hosts: hosts}
		if err := l.place(); err != nil {
			t.Fatal(err)
		}
		for i, p := range l.withRole(scenario.Source) {
			host := 1
			if p.Readers {
				host = want
			}
			if p.Name != fmt.Sprint("source-", i) || p.Readers != (i >= 2) || p.District != i%2 || p.Host != host {
				t.Errorf("with %q, process %d of the sources is %+v", list, i, p)
			}
		}
	}
}
