package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"example.org/wick/internal/lab"
	"example.org/wick/internal/lab/report"
	"example.org/wick/internal/lab/scenario"
)

type labCmd struct {
	Up      labUpCmd      `cmd:"" help:"Run a mix network on this machine until interrupted."`
	Run     labRunCmd     `cmd:"" help:"Run a scenario on this machine, and judge it."`
	Plan    labPlanCmd    `cmd:"" help:"Lay a scenario out over many hosts, and make its keys."`
	Host    labHostCmd    `cmd:"" help:"Run one host's share of a plan."`
	Merge   labMergeCmd   `cmd:"" help:"Join the hosts' records, and judge them."`
	Bench   labBenchCmd   `cmd:"" help:"Measure what a reply block and a relayed packet cost on one core."`
	Attack  labAttackCmd  `cmd:"" help:"Attack the real code, and report what each attacker gains."`
	Process labProcessCmd `cmd:"" hidden:""`
	Relay   labRelayCmd   `cmd:"" hidden:""`
}

// The lab's exit codes, beside the report's own 1 and 3.
const (
	exitBadFile   = 2
	exitLabFailed = 4 // there is no verdict
)

type exitError struct {
	error
	code int
}

func (e exitError) ExitCode() int { return e.code }

func labFailed(err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, exitLabFailed}
}

type labUpCmd struct {
	Dir         string        `default:"wick-lab" help:"Where to keep the keys, files and logs. A network that is there is started again."`
	Relays      int           `default:"3" help:"Relays in each of the three layers."`
	Gateways    int           `default:"2" help:"Gateways."`
	Intake      int           `default:"1" help:"Intake nodes to write files for."`
	MixDelay    time.Duration `default:"450ms" help:"The mean hold at a relay."`
	KeyLifetime time.Duration `default:"1h" help:"How often mixing keys change."`
	LinkDelay   time.Duration `help:"Added to each link."`
	LinkJitter  time.Duration `help:"The most that is added to that at random."`
	Loss        float64       `help:"The share of packets that each relay and gateway drops."`
	Duplicate   float64       `help:"The share that each sends twice."`

	// Lets the page reach this network; there is no gain to measure. Off because programs do not need it. Use it to try a browser. See
	// journal/websocket.md.
	Web            bool   `help:"Have the gateways speak WebSocket too, for browsers."`
	WebCertificate string `type:"existingfile" and:"tls" help:"With --web, the gateways' certificate. Without one they use no TLS."`
	WebKey         string `type:"existingfile" and:"tls" help:"Its key."`
}

func (c *labUpCmd) Validate() error {
	switch {
	case min(c.Relays, c.Gateways, c.Intake) < 1:
		return errors.New("give --relays, --gateways and --intake 1 or more")
	case !(min(c.Loss, c.Duplicate) >= 0 && max(c.Loss, c.Duplicate) <= 1):
		return errors.New("give --loss and --duplicate from 0 to 1")
	case min(c.MixDelay, c.LinkDelay, c.LinkJitter) < 0:
		return errors.New("a delay cannot be negative")
	case max(c.Relays, c.Gateways, c.Intake) > scenario.MaxNodes:
		return fmt.Errorf("give --relays, --gateways and --intake at most %d", scenario.MaxNodes)
	}
	network := c.network()
	if key, err := network.Check(); err != nil {
		return fmt.Errorf("--%s: %w", strings.ReplaceAll(key, "_", "-"), err)
	}
	return nil
}

func (c *labUpCmd) Run(ctx context.Context) error {
	var web *lab.Web
	if c.Web {
		web = &lab.Web{Certificate: c.WebCertificate, Key: c.WebKey}
	}
	return lab.Up(ctx, c.network(), web, c.Dir, os.Stdout)
}

func (c *labUpCmd) network() scenario.Network {
	return scenario.Network{
		Relays: [3]int{c.Relays, c.Relays, c.Relays}, Gateways: c.Gateways, Authorities: 3, Intake: c.Intake,
		MixDelay: c.MixDelay, LinkDelay: c.LinkDelay, LinkJitter: c.LinkJitter,
		Loss: c.Loss, Duplicate: c.Duplicate, KeyLifetime: c.KeyLifetime,
	}
}

type scenarioFlags struct {
	File  string   `arg:"" help:"The scenario."`
	Scale float64  `default:"1" help:"Multiply the sessions and the traffic by this."`
	Set   []string `sep:"none" placeholder:"KEY=VALUE" help:"Override one key of the file."`
}

func (f scenarioFlags) load() (*scenario.Scenario, error) {
	sc, err := scenario.Load(f.File, f.Scale, f.Set)
	if err != nil {
		return nil, exitError{err, exitBadFile}
	}
	return sc, nil
}

type profileFlag struct {
	// Shows where processes spend their time; there is no gain to measure. Off because it costs them some. Use it to explain a slow run.
	// See journal/lab.md.
	Profile []string `placeholder:"ROLE|NAME" help:"Profile these processes over the scenario's duration."`
}

type labRunCmd struct {
	scenarioFlags
	Out string `required:"" placeholder:"DIR" help:"Where to write the record, the report and the logs."`
	// Shows how a cell does with a history; there is no gain to measure. Off because loading one is slow. Use it to time the inbox,
	// searches and restarts. See journal/day-inbox.md.
	Day int `placeholder:"CONVERSATIONS" help:"First load the cell with so many ended conversations; a day has 900000. Then also time the inbox, searches and restarts."`
	profileFlag
}

func (c *labRunCmd) Run(ctx context.Context) error {
	sc, err := c.load()
	if err != nil {
		return err
	}
	return verdict(lab.Run(ctx, sc, c.Out, c.Profile, c.Day, os.Stderr))
}

func verdict(r *report.Report, err error) error {
	if err != nil {
		return labFailed(err)
	}
	r.Print(os.Stdout)
	if code := r.ExitCode(); code != 0 {
		return exitError{errors.New("the run fell short: see report.json and report.html"), code}
	}
	return nil
}

type labPlanCmd struct {
	scenarioFlags
	Hosts string `required:"" placeholder:"FILE" help:"One host a line: its name, then any of relay, gateway, authority, intake, source and editor."`
	Out   string `required:"" placeholder:"DIR" help:"Where to write the plan, which every host needs."`
}

func (c *labPlanCmd) Run() error {
	sc, err := c.load()
	if err != nil {
		return err
	}
	text, err := os.ReadFile(c.Hosts)
	if err != nil {
		return exitError{err, exitBadFile}
	}
	hosts, err := lab.ParseHosts(string(text))
	if err != nil {
		return exitError{fmt.Errorf("%s: %w", c.Hosts, err), exitBadFile}
	}
	l, err := lab.NewLayout(c.Out, sc, hosts)
	if err != nil {
		return labFailed(err)
	}
	l.Print(os.Stdout)
	return nil
}

// An instant is written in RFC 3339 or as Unix seconds.
type instant struct{ Time time.Time }

func (t *instant) UnmarshalText(text []byte) error {
	if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		t.Time = time.Unix(seconds, 0)
	} else if t.Time.UnmarshalText(text) != nil {
		return errors.New("write a time as Unix seconds, or like 2027-01-04T15:00:00Z")
	}
	return nil
}

type labHostCmd struct {
	Plan  string  `arg:"" help:"The folder that wick-lab plan wrote."`
	Index int     `required:"" help:"This host's place in the list, from 0."`
	Start instant `required:"" placeholder:"TIME" help:"When the warm-up begins, as Unix seconds or in RFC 3339. Give every host the same."`
	Data  string  `required:"" placeholder:"DIR" help:"Where the nodes and sources keep their data."`
	Out   string  `required:"" placeholder:"DIR" help:"Where to write the records and the logs."`
	profileFlag
}

func (c *labHostCmd) Run(ctx context.Context) error {
	l, err := lab.LoadLayout(c.Plan)
	if err != nil {
		return exitError{err, exitBadFile}
	}
	return labFailed(lab.RunHost(ctx, l, lab.HostConfig{
		Index: c.Index, Start: c.Start.Time, Data: c.Data, Records: c.Out, Profile: c.Profile, Console: os.Stderr,
	}))
}

type labMergeCmd struct {
	Plan    string `arg:"" help:"The folder that wick-lab plan wrote."`
	Records string `arg:"" help:"A folder that has every host's records somewhere below it."`
	Out     string `required:"" placeholder:"DIR" help:"Where to write the record and the report."`
}

func (c *labMergeCmd) Run() error {
	l, err := lab.LoadLayout(c.Plan)
	if err != nil {
		return exitError{err, exitBadFile}
	}
	return verdict(lab.Merge(l, c.Records, c.Out, os.Stderr))
}

// labProcessCmd is how a host starts each of its processes.
type labProcessCmd struct {
	Plan              string `arg:""`
	Name              string `arg:""`
	Start             instant
	Disk, Out         string
	Profile, ReadBack bool
}

func (c *labProcessCmd) Run(ctx context.Context) error {
	l, err := lab.LoadLayout(c.Plan)
	if err != nil {
		return err
	}
	return lab.RunProcess(ctx, l, lab.ProcessConfig{
		Name: c.Name, Start: c.Start.Time, Disk: c.Disk, Records: c.Out, Profile: c.Profile, ReadBack: c.ReadBack,
	})
}
