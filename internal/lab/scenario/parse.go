package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/lanternpost"
)

// Caps on a file's numbers. They are far above anything that could be run, and
// are there so that a slip of the finger is an error and not an endless draw.
const (
	MaxNodes    = 10_000 // in one layer or role; node numbers are 16 bits
	maxSessions = 10_000_000
	maxMessages = 1_000_000 // in one burst
	maxDrawn    = 1e8       // messages of one table, over the whole run
	maxFigure   = 1 << 40   // any other number
	maxRate     = 1e6       // a second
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
		Scale:    scale,
		Sets:     sets,
	}
	s.Sessions = s.readSessions(t.table("sessions"))
	for _, t := range t.tables("chat") {
		s.Chats = append(s.Chats, s.readChat(t))
	}
	for _, t := range t.tables("upload") {
		s.Uploads = append(s.Uploads, s.readUpload(t, lanternpost.MaxDocument))
	}
	for _, t := range t.tables("download") {
		s.Downloads = append(s.Downloads, s.readUpload(t, lanternpost.MaxAttachment))
	}
	for _, t := range t.tables("surge") {
		s.Surges = append(s.Surges, s.readSurge(t))
	}
	for _, t := range t.tables("fault") {
		s.Faults = append(s.Faults, s.readFault(t))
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
		Gateways:    t.integer("gateways", 1, MaxNodes),
		Authorities: t.integer("authorities", 1, MaxNodes),
		Intake:      t.integer("intake", 1, MaxNodes),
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
	if t.has("quiet_slot") {
		n.QuietSlot = t.positiveDuration("quiet_slot")
	}
	n.readSites(t)
	layers, _ := t.value("relays").([]any)
	for i := range min(len(layers), len(n.Relays)) {
		if count, _ := layers[i].(int64); count > 0 && count <= MaxNodes {
			n.Relays[i] = int(count)
		}
	}
	if len(layers) != len(n.Relays) || slices.Contains(n.Relays[:], 0) {
		t.fail("relays", "must give the size of each of the three layers, such as [5, 5, 5]")
	}
	if n.Intake > 0 && n.Cells() == 0 {
		t.fail("intake", "must be 1, 3 or 5 for one cell, or a greater multiple of 3 for cells of three")
	}
	// A value that could not be read is zero by now, and would be blamed a second time.
	if len(t.doc.problems) == 0 {
		if key, err := n.Check(); err != nil {
			t.fail(key, "cannot be run: %v", err)
		}
	}
	return n
}

func (s *Scenario) readSessions(t *table) Sessions {
	sessions := Sessions{
		Count:     t.integer("count", 0, maxSessions),
		Capacity:  t.integer("capacity", limits.MinCapacity, limits.MaxCapacity),
		ChurnPerS: t.number("churn_per_s", 0, maxRate),
	}
	if t.has("blocks_per_reply") {
		sessions.BlocksPerReply = t.integer("blocks_per_reply", 1, cmp.Or(sessions.Capacity, limits.MaxCapacity))
	}
	if t.has("readers") {
		sessions.Readers = t.integer("readers", 0, maxSessions)
		s.limitDraw(t, "readers", float64(sessions.Readers), maxSessions, "readers")
	}
	if t.has("admit") {
		sessions.Admit = t.integer("admit", 1, maxSessions)
	}
	if t.has("pacing") {
		sessions.ConstantPacing = t.oneOf("pacing", "constant", "default") == "constant"
	}
	if t.has("unsealed") {
		sessions.Unsealed = t.boolean("unsealed")
	}
	if t.has("fast_uploads") {
		sessions.FastUploads = t.boolean("fast_uploads")
	}
	s.limitDraw(t, "count", float64(sessions.Count), maxSessions, "sessions")
	s.limitDraw(t, "churn_per_s", sessions.ChurnPerS*s.Duration.Seconds(), maxSessions, "sessions")
	return sessions
}

// limitDraw refuses numbers that are sensible one by one, and multiply to more than a plan can hold.
func (s *Scenario) limitDraw(t *table, key string, count, most float64, what string) {
	count *= s.Scale
	if count > most {
		t.fail(key, "makes about %.0f %s at scale %v; the lab can draw %.0f", count, what, s.Scale, most)
	}
}

func (s *Scenario) readChat(t *table) Chat {
	c := Chat{
		Arrivals: s.readArrivals(t),
		From:     t.oneOf("from", Editor, Source),
		Burst:    readLogNormal(t.table("burst"), maxMessages),
		Gap:      t.duration("gap"),
		Bytes:    readLogNormal(t.table("bytes"), lanternpost.MaxText),
	}
	s.limitDraw(t, "per_s", s.arrivals(c.Arrivals)*min(c.Burst.Median, c.Burst.Max), maxDrawn, "messages")
	return c
}

func (s *Scenario) readUpload(t *table, largest float64) Upload {
	u := Upload{s.readArrivals(t), readLogNormal(t.table("bytes"), largest)}
	s.limitDraw(t, "per_s", s.arrivals(u.Arrivals), maxDrawn, "documents")
	return u
}

// arrivals is how many a stream is expected to have, before the scale.
func (s *Scenario) arrivals(a Arrivals) float64 {
	return a.PerS * min(a.For, s.Duration-a.At).Seconds()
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
	// Only max is held to the limit, since it clamps whatever the other two draw.
	d := LogNormal{Median: t.number("median", 1, maxFigure), Max: t.number("max", 1, limit)}
	d.P99 = t.number("p99", d.Median, maxFigure)
	return d
}

func (s *Scenario) readSurge(t *table) Surge {
	surge := Surge{
		At:       t.duration("at"),
		Sessions: t.integer("sessions", 0, maxSessions),
		Messages: t.integer("messages", 0, maxMessages),
		Gap:      t.duration("gap"),
		Bytes:    readLogNormal(t.table("bytes"), lanternpost.MaxText),
	}
	if t.has("over") {
		surge.Over = t.duration("over")
	}
	written := min(surge.Sessions, s.Sessions.Count) * surge.Messages
	s.limitDraw(t, "messages", float64(written), maxDrawn, "messages")
	return surge
}

func (s *Scenario) readFault(t *table) Fault {
	f := Fault{
		At:     t.duration("at"),
		Do:     t.oneOf("do", Kill, Wipe, Rollback, Pause, Isolate, Blackhole, Degrade, Replay, Slow),
		Target: t.oneOf("target", Relay, "relay:1", "relay:2", "relay:3", Gateway, Authority, Intake, Source, Site, Leader),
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
	if t.has("sync_delay") || f.Do == Slow {
		f.SyncDelay = t.positiveDuration("sync_delay")
	}
	if t.has("snapshot") {
		f.Snapshot = t.positiveDuration("snapshot")
	}
	if t.has("proceed_after") {
		f.ProceedAfter = t.positiveDuration("proceed_after")
	}

	owners := map[string]string{
		"loss": Degrade, "duplicate": Degrade, "link_delay": Degrade, "after": Replay, "sync_delay": Slow, "snapshot": Rollback, "proceed_after": Kill,
	}
	for key, do := range owners {
		if t.has(key) && f.Do != do && f.Do != "" {
			t.fail(key, "belongs with do = %q; remove it, or change do", do)
		}
	}
	onPackets := f.Do == Blackhole || f.Do == Degrade || f.Do == Replay
	switch {
	case f.Do == "" || f.Target == "": // already reported
	case onPackets && f.Target != Gateway && !strings.HasPrefix(f.Target, Relay):
		t.fail("target", "must be a relay or a gateway when do = %q", f.Do)
	case f.Do == Slow && f.Target != Intake && f.Target != Leader:
		t.fail("target", `must be "intake" or "leader" when do = "slow"`)
	case f.ProceedAfter > 0 && (f.Target != Intake || f.For == 0):
		t.fail("proceed_after", `needs intake nodes that return; set target = "intake", and add for`)
	case f.Target == Site && f.Do == Rollback:
		t.fail("do", `must be "kill", "wipe", "pause" or "isolate" for a site`)
	case f.Target == Site && s.Network.Sites == 0 && len(t.doc.problems) == 0:
		t.fail("target", `= "site" needs sites in [network]`)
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
	t := parent.table(key)
	limit := Limit{Key: name}
	if t.has("min") {
		limit.Min = new(t.number("min", -maxFigure, maxFigure))
	}
	if t.has("max") {
		limit.Max = new(t.number("max", -maxFigure, maxFigure))
	}
	if limit.Min == nil && limit.Max == nil {
		parent.fail(key, "limits nothing; write { min = 1 }, { max = 2 } or both")
	}
	if limit.Min != nil && limit.Max != nil && *limit.Min > *limit.Max {
		parent.fail(key, "can never be met: its min is above its max")
	}
	return limit
}
