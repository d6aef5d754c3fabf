package sizing

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

var lab = flag.String("lab", "", "a wick-lab with which to measure the cores and memory again, on a quiet machine; it takes eight minutes")

// A run is one of scenarios/extra/plan.toml. The last was read only after the constants were set. Its cores and bandwidth are sums over a role's machines.
type run struct {
	Shape Shape
	Cores map[string]float64 `json:"cores"`
	MiB   map[string]float64 `json:"rss_mib_max"`
	Mbit  map[string]float64 `json:"mbit"` // as the kernel counted it on their sockets
}

func (r *run) measureAgain(t *testing.T) {
	out := t.TempDir()
	s := r.Shape
	scale := float64(s.Sources) / 40_000
	must.Get(exec.Command(*lab, "run", "../../../scenarios/extra/plan.toml", "--out", out, fmt.Sprint("--scale=", scale),
		fmt.Sprintf("--set=sessions.readers=%.0f", float64(s.Readers)/scale), fmt.Sprint("--set=network.gateways=", s.Gateways),
		fmt.Sprintf("--set=network.relays=[%d,%[1]d,%[1]d]", s.Relays)).Output())(t)
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(out, "report.json")))(t), r))
}

func TestThePlanIsWithinAThirdOfTheLabsRuns(t *testing.T) {
	var runs []run
	must.Succeed(t, json.Unmarshal(must.Get(os.ReadFile("testdata/runs.json"))(t), &runs))
	for _, r := range runs {
		if *lab != "" {
			r.measureAgain(t)
		}
		for _, role := range r.Shape.Roles() {
			machines := float64(role.Machines)
			ratios := []float64{machines * role.Cores / r.Cores[role.Name], role.MiB / r.MiB[role.Name], machines * role.Mbit / r.Mbit[role.Name]}
			t.Logf("%+v, %s: %.2f", r.Shape, role.Name, ratios)
			for i, ratio := range ratios {
				if !(math.Abs(ratio-1) <= 1.0/3) {
					t.Errorf("%+v: the %s's %s is planned as %.2f of the run's", r.Shape, role.Name, []string{"cores", "memory", "bandwidth"}[i], ratio)
				}
			}
		}
	}
}

func TestAShapeThatCannotBeIsRefused(t *testing.T) {
	for _, s := range []Shape{{-1, 0, 2, 2, 3, 0}, {0, -1, 2, 2, 3, 0}, {1, 0, 0, 2, 3, 0}, {1, 0, 2, 0, 3, 0}, {1, 0, 2, 2, 2, 0}, {math.MaxInt, 0, 2, 2, 3, 0}, {1, 0, math.MaxInt, 2, 3, 0}} {
		if s.Report(io.Discard) == nil {
			t.Errorf("%+v has a plan", s)
		}
	}
	must.Succeed(t, Shape{0, 0, 1, 1, 1, 0}.Report(io.Discard))
}

func TestDozingIsPlannedOnlyForACrowdThatKeepsItsCover(t *testing.T) {
	awake := Shape{40_000, 960_000, 50, 128, 3, 0}
	dozing := awake
	dozing.QuietSlot = 5 * time.Minute
	must.Succeed(t, dozing.Report(io.Discard))
	was := awake.Roles()[1]
	is := dozing.Roles()[1]
	if is.Mbit > was.Mbit/3 || is.MiB != was.MiB {
		t.Errorf("a relay uses %+v, and with no dozing %+v", is, was)
	}
	for _, s := range []Shape{{40_000, 240_000, 50, 128, 3, 5 * time.Minute}, {1, 1e7, 50, 128, 3, time.Hour}, {1, 1e7, 50, 128, 3, -time.Minute}} {
		if s.Report(io.Discard) == nil {
			t.Errorf("%+v passes", s)
		}
	}
}

func TestASmallCellsDesksAreGivenLinksForUploads(t *testing.T) {
	s := Shape{Sources: 250, Relays: 2, Gateways: 2, Desks: 3}
	roles := s.Roles()
	if _, _, mbit := s.provide(roles[len(roles)-1]); mbit < 20 {
		t.Errorf("each is given %v Mbit/s", mbit)
	}
}
