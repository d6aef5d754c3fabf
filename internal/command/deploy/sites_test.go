package deploy

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
)

const threeSites = `
authorities = ['a1', 'a2', 'a3']
layer1 = ['r1', 'r2']
layer2 = ['s1', 's2']
layer3 = ['t2', 't3']
gateways = ['g1:8080', 'g2', 'g3']
desks = ['d1', 'd2', 'd3']
hold = '1s'
web = false
operator = 'the-paper'
bucket_site = 'elsewhere'
[sites]
north = ['a1', 'd1', 'G1:8080', 'r1', 's1']
south = ['a2', 'd2', 'g2', 'r2', 's2', 't2']
east = ['a3', 'd3', 'g3', 't3']
[desk]
one_archive = true
[desk.bucket]
url = 'https://s3.example.org/tips'
`

// initSites runs Init on threeSites, with each of some texts replaced by the next.
func initSites(t *testing.T, changes ...string) (dir, said string, err error) {
	dir = t.TempDir()
	root := filepath.Join(t.TempDir(), "root.key")
	must.Get(intake.NewKey(root))(t)
	hosts := filepath.Join(dir, hostsName)
	must.Succeed(t, os.WriteFile(hosts, []byte(strings.NewReplacer(changes...).Replace(threeSites)), 0o600))
	var out strings.Builder
	err = Init(hosts, root, &out)
	return dir, out.String(), err
}

func TestSitesReachTheRosterAndTheNetworkFile(t *testing.T) {
	t.Parallel()
	dir, said, err := initSites(t)
	if err != nil || strings.Contains(said, "Warning") {
		t.Fatalf("%v\n%s", err, said)
	}
	plan := must.Get(netplan.Load(dir))(t)
	first := plan.Network.Gateways[0].Identity
	want := directory.Domain{Site: "north", Operator: "the-paper"}
	if plan.Network.Domains[first] != want || plan.Roster.Domains[first] != want || len(plan.Network.Domains) != 3 || len(plan.Roster.Domains) != 12 {
		t.Errorf("the network file has %v, and the roster %v", plan.Network.Domains, plan.Roster.Domains)
	}
}

func TestALayoutThatOneSitesLossWouldStopIsNamed(t *testing.T) {
	t.Parallel()
	for want, changes := range map[string][]string{
		"the site east has 2 of the 3 authorities":            {"['a2', 'd2'", "['d2'", "east = [", "east = ['a2', "},
		"the site east has 2 of the 3 desks of cell 0":        {"'a2', 'd2'", "'a2'", "east = [", "east = ['d2', "},
		"the site east has 2 of the 2 relays of layer 3":      {"'s2', 't2'", "'s2'", "east = [", "east = ['t2', "},
		"the site east has 2 of the 3 gateways":               {"'d2', 'g2'", "'d2'", "east = [", "east = ['g2', "},
		"the site south has the only archive and the desk d2": {"elsewhere", "south"},
		"the site west has the bucket":                        {"elsewhere", "west", "'s2', 't2']", "'s2']\nwest = ['t2']"},
		"set bucket_site":                                     {"bucket_site", "#"},
		"taken to stand alone: t3:4700.":                      {"'g3', 't3'", "'g3'"},
		"which is not one of your machines":                   {"east = [", "east = ['x', "},
		"r1 is in the sites east and north":                   {"east = [", "east = ['r1', "},
		`"The Paper" cannot name`:                             {"the-paper", "The Paper"},
		`"Far East" cannot name`:                              {"east =", "'Far East' ="},
	} {
		_, said, err := initSites(t, changes...)
		if err != nil {
			said = "Warning: " + err.Error()
		}
		if !strings.Contains(said, want) || strings.Count(said, "Warning") != 1 {
			t.Errorf("want only %q, and got:\n%s", want, said)
		}
	}
}

func TestAQuietSlotIsSetOnceAndComesWithItsRule(t *testing.T) {
	t.Parallel()
	dir, said, err := initSites(t, "hold =", "quiet_slot = '5m'\nhold =")
	if err != nil || !strings.Contains(said, "at least 900000 sessions") || must.Get(netplan.Load(dir))(t).Network.QuietSlot != 5*time.Minute {
		t.Fatalf("%v\n%s", err, said)
	}
	hosts := filepath.Join(dir, hostsName)
	must.Succeed(t, os.WriteFile(hosts, []byte(threeSites), 0o600))
	if err := Init(hosts, "", io.Discard); err == nil || !strings.Contains(err.Error(), "quiet_slot is 5m") {
		t.Errorf("with it taken out: %v", err)
	}
	for wrong, cause := range map[string]string{"'1s'": "quiet_slot", "'1h'": "quiet_slot", "'-5m'": "quiet_slot", "'five'": "quiet_slot", "300": "missing unit"} {
		if _, _, err := initSites(t, "hold =", "quiet_slot = "+wrong+"\nhold ="); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("with %s: %v", wrong, err)
		}
	}
}
