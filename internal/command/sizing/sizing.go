// Package sizing is `wick network plan`: what each machine of a network uses, from constants that were measured in the lab.
// journal/planning.md has the runs.
package sizing

import (
	"errors"
	"fmt"
	"io"
	"math"
	"text/tabwriter"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/pace"
)

const (
	// One cell carries so many through a surge and a death.
	sourcesInACell = 40_000
	readersInACell = 240_000
	mostCells      = 256
	// The constants come from runs of up to so many.
	measuredSources = 4_000
	measuredReaders = 5_000
	// A machine should have so many times its mean, for surges and for a slower processor, and twice its memory.
	headroom = 3
	// However few its sources, a desk's link should carry fewUploads at their full pace, in Mbit/s. Each byte leaves it for
	// every other desk, and for each of two archives both in the log and as a document.
	fewUploads    = 3
	uploadPace    = 1.4
	archiveCopies = 4
	// leastCover is the idle packets a second that a dozing crowd must still send: about those of the crowd that the attacks were run on.
	leastCover = 3_000
	// upkeep is the share of a reader's cost that no dozing saves: views, and the hourly renewal of its stock and keys.
	upkeep = 0.1
	// terabytesAMonth is what one Mbit/s comes to.
	terabytesAMonth = 1e6 / 8 * 30 * 24 * 3600 / 1e12
)

// A Shape is a network, and who is on it at once.
type Shape struct {
	Sources  int `required:"" help:"How many sources have a session open at once."`
	Readers  int `help:"How many readers are open at once."`
	Relays   int `default:"2" help:"The relays in each layer (${default})."`
	Gateways int `default:"2" help:"The gateways (${default})."`
	Desks    int `default:"3" help:"The intake nodes in each cell: 1, 3 or 5 (${default})."`

	QuietSlot time.Duration `help:"The network's quiet_slot, such as 5m, if idle sessions are to doze."`
}

// A cost is of a machine with nobody on it, and then of each source and each reader that it carries.
type cost struct{ idle, source, reader float64 }

// A Use is one machine's mean on a steady day, and its peak of memory. Its bandwidth is in the busier direction.
type Use struct {
	Machines         int
	Cores, MiB, Mbit float64
}

// A Role is one kind of machine, by the lab's name for it.
type Role struct {
	Name string
	Use
}

// Cells returns how many the service needs.
func (s Shape) Cells() int {
	return int(math.Ceil(max(1, float64(s.Sources)/sourcesInACell, float64(s.Readers)/readersInACell)))
}

// leastCrowd returns how many sessions a network with this quiet slot must have open at all times.
func leastCrowd(quietSlot time.Duration) int { return int(leastCover * quietSlot.Seconds()) }

// CrowdRule says that, for an operator.
func CrowdRule(quietSlot time.Duration) string {
	return fmt.Sprintf("With a quiet_slot of %v, keep at least %d sessions open at all hours. With fewer, sources are easier to trace than the threat model says.", quietSlot, leastCrowd(quietSlot))
}

// awake returns the share of a quiet reader's packets that one sends. Dozing saves nothing on a source that is busy.
func (s Shape) awake() float64 {
	if s.QuietSlot == 0 {
		return 1
	}
	return upkeep + (1-upkeep)*pace.MinQuietSlot.Seconds()/s.QuietSlot.Seconds()
}

// Roles returns what each machine uses.
func (s Shape) Roles() []Role {
	// use is for machines that each carry a share of everyone.
	use := func(machines int, share float64, cores, mib, mbit cost) Use {
		of := func(c cost) float64 { return c.idle + share*(c.source*float64(s.Sources)+c.reader*float64(s.Readers)) }
		cores.reader *= s.awake()
		mbit.reader *= s.awake()
		return Use{machines, of(cores), of(mib), of(mbit)}
	}
	desks := s.Cells() * s.Desks
	// Everyone has a link to two gateways. A desk keeps all of its cell's sessions, and serves its own part of them.
	links := min(2, float64(s.Gateways))
	return []Role{
		{"authority", use(3, 0, cost{idle: 0.008}, cost{idle: 49}, cost{idle: 0.42})},
		{"relay", use(directory.Layers*s.Relays, 1/float64(s.Relays), cost{0.0041, 6.5e-6, 2.0e-6}, cost{48, 0.0057, 0.006}, cost{0.83, 0.0083, 0.0029})},
		{"gateway", use(s.Gateways, 1/float64(s.Gateways), cost{0.0075, 11e-6, 4.1e-6}, cost{45, links * 0.022, links * 0.021}, cost{1.2, 0.0091, 0.0035})},
		{"intake", use(desks, 1/float64(desks), cost{0.085, 55e-6, 18e-6}, cost{300, float64(s.Desks) * 0.02, 0.0033}, cost{0.2, 0.0078, 0.0024})},
	}
}

func (s Shape) check() error {
	const mostNodes = 10_000
	switch {
	case s.Sources < 0 || s.Readers < 0:
		return errors.New("give --sources and --readers zero or more")
	case min(s.Relays, s.Gateways) < 1 || max(s.Relays, s.Gateways) > mostNodes:
		return fmt.Errorf("give --relays and --gateways from 1 to %d", mostNodes)
	case s.Desks != 1 && s.Desks != 3 && s.Desks != 5:
		return errors.New("give --desks 1, 3 or 5")
	case s.QuietSlot != 0 && (s.QuietSlot <= pace.MinQuietSlot || s.QuietSlot > pace.MaxQuietSlot):
		return fmt.Errorf("give --quiet-slot above %v and at most %v", pace.MinQuietSlot, pace.MaxQuietSlot)
	case s.Cells() > mostCells:
		return fmt.Errorf("one service has at most %d cells, for %d sources and %d readers", mostCells, mostCells*sourcesInACell, mostCells*readersInACell)
	}
	return nil
}

// provide returns what a machine should have. A desk admits sessions by its cores and memory, and needs what the manual says at least.
func (s Shape) provide(r Role) (cores, gib, mbit float64) {
	cores = math.Ceil(headroom * r.Cores)
	gib = math.Ceil(2*r.MiB/512) / 2
	mbit = headroom * r.Mbit
	if r.Name == "intake" {
		mbit = max(mbit, fewUploads*uploadPace*float64(s.Desks-1+archiveCopies))
		cores = max(cores, 2)
		gib = max(gib, 4)
	}
	return cores, gib, math.Ceil(mbit)
}

// Report prints the plan.
func (s Shape) Report(out io.Writer) error {
	if err := s.check(); err != nil {
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROLE\tMACHINES\tCORES\tMiB\tMbit/s\tTB A MONTH\tGIVE EACH")
	for _, r := range s.Roles() {
		cores, gib, mbit := s.provide(r)
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.0f\t%.1f\t%.1f\tcores %.0f, GiB %.1f, Mbit/s %.0f\n", r.Name, r.Machines, r.Cores, r.MiB, r.Mbit, r.Mbit*terabytesAMonth, cores, gib, mbit)
	}
	table.Flush()
	fmt.Fprintf(out, "\nThe figures are what each machine uses on a busy tip line's steady day, with traffic in its busier direction. Cells: %d.\n", s.Cells())
	if s.Sources > measuredSources || s.Readers > measuredReaders {
		fmt.Fprintf(out, "They were measured with up to %d sources and %d readers. Far beyond that, the cores have been out by up to three times.\n", measuredSources, measuredReaders)
	}
	if s.QuietSlot == 0 {
		return nil
	}
	fmt.Fprintln(out, "A long outage wakes every dozer, and for a minute or two each then costs what it would with no --quiet-slot.")
	fmt.Fprintln(out, CrowdRule(s.QuietSlot))
	if crowd := s.Sources + s.Readers; crowd < leastCrowd(s.QuietSlot) {
		return fmt.Errorf("%d sessions are too few for that: shorten --quiet-slot, or leave it out", crowd)
	}
	return nil
}
