package scenario

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// Caps on a file's numbers. They are far above anything that could be run, and
// are there so that a slip of the finger is an error and not an endless draw.
const (
	maxNodes    = 10_000 // in one layer or role; node numbers are 16 bits
	maxSessions = 10_000_000
	maxMessages = 1_000_000 // in one burst
	maxBytes    = 1 << 40
	maxRate     = 1e6 // a second
	maxScale    = 1000
	maxDuration = 30 * 24 * time.Hour
)

// An Error says what is wrong with a scenario, and where.
type Error struct {
	Where string // "file.toml:12", or the option at fault
	What  string
}

func (e *Error) Error() string { return e.Where + ": " + e.What }

// Load reads a scenario file; see [Parse].
func Load(path string, scale float64, sets []string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, &Error{path, fmt.Sprintf("%v; name a scenario file, such as scenarios/smoke.toml", errors.Unwrap(err))}
	}
	return Parse(path, text, scale, sets)
}

// Parse reads the text of the named file, applies each KEY=VALUE of sets, and
// then the scale. Every error is an [*Error].
func Parse(file string, text []byte, scale float64, sets []string) (*Scenario, error) {
	if !(scale > 0 && scale <= maxScale) {
		return nil, &Error{fmt.Sprint("--scale ", scale), fmt.Sprintf("give a number above 0 and at most %d", maxScale)}
	}
	doc, err := readDocument(file, text, sets)
	if err != nil {
		return nil, err
	}
	t := doc.top()
	s := &Scenario{
		Name:     t.text("name"),
		Seed:     int64(t.integer("seed", -1<<62, 1<<62)),
		Warmup:   t.duration("warmup"),
		Duration: t.positiveDuration("duration"),
		Drain:    t.duration("drain"),
		Network:  readNetwork(t.table("network")),
		Sessions: readSessions(t.table("sessions")),
		Sets:     sets,
	}
	for _, t := range t.tables("chat") {
		s.Chats = append(s.Chats, Chat{
			Arrivals: s.readArrivals(t),
			From:     t.oneOf("from", Editor, Source),
			Burst:    readLogNormal(t.table("burst"), maxMessages),
			Gap:      t.duration("gap"),
			Bytes:    readLogNormal(t.table("bytes"), maxBytes),
		})
	}
	for _, t := range t.tables("upload") {
		s.Uploads = append(s.Uploads, Upload{s.readArrivals(t), readLogNormal(t.table("bytes"), maxBytes)})
	}
	for _, t := range t.tables("surge") {
		s.Surges = append(s.Surges, readSurge(t))
	}
	for _, t := range t.tables("fault") {
		s.Faults = append(s.Faults, readFault(t))
	}
	if t.has("expect") {
		s.Expect = readLimits(t.table("expect"), "")
	}
	if err := doc.verdict(); err != nil {
		return nil, err
	}
	s.scale(scale)
	return s, nil
}

func readNetwork(t *table) Network {
	n := Network{
		Gateways:    t.integer("gateways", 1, maxNodes),
		Authorities: t.integer("authorities", 1, maxNodes),
		Intake:      t.integer("intake", 1, maxNodes),
		MixDelay:    t.duration("mix_delay"),
		LinkDelay:   t.duration("link_delay"),
		LinkJitter:  t.duration("link_jitter"),
		Loss:        t.number("loss", 0, 1),
		Duplicate:   t.number("duplicate", 0, 1),
		KeyLifetime: time.Hour,
	}
	if t.has("key_lifetime") {
		n.KeyLifetime = t.positiveDuration("key_lifetime")
	}
	layers, _ := t.value("relays").([]any)
	for i := range min(len(layers), len(n.Relays)) {
		if count, _ := layers[i].(int64); count > 0 && count <= maxNodes {
			n.Relays[i] = int(count)
		}
	}
	if len(layers) != len(n.Relays) || slices.Contains(n.Relays[:], 0) {
		t.fail("relays", "must give the size of each of the three layers, such as [5, 5, 5]")
	}
	return n
}

func readSessions(t *table) Sessions {
	s := Sessions{
		Count:     t.integer("count", 0, maxSessions),
		Capacity:  t.integer("capacity", 1, 1<<16),
		ChurnPerS: t.number("churn_per_s", 0, maxRate),
	}
	if t.has("blocks_per_reply") {
		s.BlocksPerReply = t.integer("blocks_per_reply", 1, s.Capacity)
	}
	if t.has("admit") {
		s.Admit = t.integer("admit", 1, maxSessions)
	}
	if t.has("pacing") {
		s.ConstantPacing = t.oneOf("pacing", "constant", "default") == "constant"
	}
	return s
}

func (s *Scenario) readArrivals(t *table) Arrivals {
	a := Arrivals{PerS: t.number("per_s", 0, maxRate), Zipf: t.number("zipf", 0, 100), For: s.Duration}
	if t.has("at") {
		a.At = t.duration("at")
	}
	if t.has("for") {
		a.For = t.duration("for")
	}
	return a
}

func readLogNormal(t *table, limit float64) LogNormal {
	d := LogNormal{Median: t.number("median", 1, limit), Max: t.number("max", 1, limit)}
	d.P99 = t.number("p99", d.Median, limit)
	return d
}

func readSurge(t *table) Surge {
	s := Surge{
		At:       t.duration("at"),
		Sessions: t.integer("sessions", 0, maxSessions),
		Messages: t.integer("messages", 0, maxMessages),
		Gap:      t.duration("gap"),
		Bytes:    readLogNormal(t.table("bytes"), maxBytes),
	}
	if t.has("over") {
		s.Over = t.duration("over")
	}
	return s
}

func readFault(t *table) Fault {
	f := Fault{
		At:     t.duration("at"),
		Do:     t.oneOf("do", Kill, Wipe, Rollback, Pause, Isolate, Blackhole, Degrade, Replay),
		Target: t.oneOf("target", Relay, "relay:1", "relay:2", "relay:3", Gateway, Authority, Intake, Source),
		Count:  t.integer("count", 0, maxSessions),
	}
	if t.has("for") {
		f.For = t.positiveDuration("for")
	}
	if t.has("loss") {
		f.Loss = new(t.number("loss", 0, 1))
	}
	if t.has("duplicate") {
		f.Duplicate = new(t.number("duplicate", 0, 1))
	}
	if t.has("link_delay") {
		f.LinkDelay = new(t.duration("link_delay"))
	}
	if t.has("after") || f.Do == Replay {
		f.After = t.duration("after")
	}

	for key, do := range map[string]string{"loss": Degrade, "duplicate": Degrade, "link_delay": Degrade, "after": Replay} {
		if t.has(key) && f.Do != do && f.Do != "" {
			t.fail(key, "belongs with do = %q; remove it, or change do", do)
		}
	}
	onPackets := f.Do == Blackhole || f.Do == Degrade || f.Do == Replay
	switch {
	case f.Do == "" || f.Target == "": // already reported
	case onPackets && f.Target != Gateway && !strings.HasPrefix(f.Target, Relay):
		t.fail("target", "must be a relay or a gateway when do = %q", f.Do)
	case f.Target == Source && f.Do != Kill && f.Do != Isolate:
		t.fail("do", `must be "kill" or "isolate" for a source`)
	case f.Do == Degrade && f.Loss == nil && f.Duplicate == nil && f.LinkDelay == nil:
		t.fail("do", `= "degrade" changes nothing; add loss, duplicate or link_delay`)
	}
	return f
}

// readLimits reads [expect], where a key's dots may be quoted or not.
func readLimits(t *table, prefix string) []Limit {
	var limits []Limit
	for _, key := range t.keys() {
		name := prefix + key
		if _, known := Figures[name]; known {
			limits = append(limits, readLimit(t, key, name))
			continue
		}
		inGroup := func(figure string) bool { return strings.HasPrefix(figure, name+".") }
		if slices.ContainsFunc(slices.Collect(maps.Keys(Figures)), inGroup) {
			limits = append(limits, readLimits(t.table(key), name+".")...)
			continue
		}
		t.value(key)
		t.fail(key, "is not a figure of report.json; docs/scenarios.md lists them")
	}
	return limits
}

func readLimit(parent *table, key, name string) Limit {
	t, limit := parent.table(key), Limit{Key: name}
	if t.has("min") {
		limit.Min = new(t.number("min", -maxBytes, maxBytes))
	}
	if t.has("max") {
		limit.Max = new(t.number("max", -maxBytes, maxBytes))
	}
	if limit.Min == nil && limit.Max == nil {
		parent.fail(key, "limits nothing; write { min = 1 }, { max = 2 } or both")
	}
	return limit
}
