package attack

// In these attacks the service has no node and no watcher. It pings a list of addresses, and looks
// for the one whose access link has a queue at the right times.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

const (
	huntVariable = "WICK_ATTACK_HUNT"

	// The sources of one town, by their pacing: those under test come first. The fast ones are the control.
	subjects        = 24
	fastSources     = 8
	constantSources = 8
	// The first so many under test come by WebSocket, as the page does.
	webSources = subjects / 2

	// luckyShare is two of the sources under test. Luck names more than that once in 4,000 runs.
	luckyShare = 2.0 / subjects
	// slowestKept is the slowest link, in Mbit/s down, on which the default pacing is held to a limit.
	slowestKept = 20
)

var pingingAttacks = []Attack{
	pingingAttack("volleys", "the service hoards blocks, fires them in four volleys, and pings 200 addresses"),
	pingingAttack("upload", "the service notes when a document of 5 MB arrives, and pings 200 addresses"),
	pingingAttack("patient", "the service stirs a source and lets it rest by turns, for an hour, and pings 200 addresses"),
	pingingAttack("beat", "the service only pings 200 addresses, and looks for the beat or the steady load of constant pacing"),
}

// A Town varies the pinging attacks. Its zero value is their usual form.
type Town struct {
	Pacing  string // of the sources under test: one of [Pacings]
	Mbit    []int  // the links' speeds down; each has a town of its own, and they run side by side
	Minutes int    // for upload, patient and beat
}

// Pacings are those that can be put under test.
var Pacings = map[string]wick.Pacing{"default": wick.Stepped, "constant": wick.Constant}

// In returns the attack as it is run in such a town.
func (a Attack) In(town Town) Attack {
	run := a.Run
	a.Run = func(ctx context.Context, s Setting) ([]Finding, error) {
		s.Town = town
		return run(ctx, s)
	}
	return a
}

func pingingAttack(name, title string) Attack {
	run := func(ctx context.Context, s Setting) ([]Finding, error) {
		speeds := s.Town.Mbit
		if len(speeds) == 0 {
			speeds = []int{2, 20, 100}
		}
		findings := make([][]Finding, len(speeds))
		errs := make([]error, len(speeds))
		var towns sync.WaitGroup
		for i, mbit := range speeds {
			h := hunt{Attack: name, Mbit: mbit, Pacing: s.Town.Pacing, Minutes: s.Town.Minutes, Dir: s.Dir}
			towns.Go(func() { findings[i], errs[i] = h.runApart(ctx) })
		}
		towns.Wait()
		return slices.Concat(findings...), errors.Join(errs...)
	}
	return Attack{Name: name, Title: title, Stage: spyStage + ", behind shaped links in a network namespace", Run: run}
}

// A hunt is one attack on one town. It runs in a process and a network namespace of its own.
type hunt struct {
	Attack  string
	Mbit    int
	Pacing  string
	Minutes int
	Dir     string
}

// readings returns after how many minutes a patient attack is scored, if it usually lasts for so many.
func (h hunt) readings(usual int) []int {
	last := cmp.Or(h.Minutes, usual)
	return append(slices.DeleteFunc([]int{5, 20}, func(minutes int) bool { return minutes >= last }), last)
}

func (h hunt) file() string { return filepath.Join(h.Dir, fmt.Sprint(h.Mbit, ".json")) }

func (h hunt) runApart(ctx context.Context) (findings []Finding, err error) {
	if h.Attack == "beat" {
		h.Pacing = cmp.Or(h.Pacing, "constant")
	}
	h.Pacing = cmp.Or(h.Pacing, "default")
	if _, known := Pacings[h.Pacing]; !known {
		return nil, fmt.Errorf("there is no pacing %q: choose among %v", h.Pacing, slices.Sorted(maps.Keys(Pacings)))
	}
	process := child.Again(huntVariable, h)
	out, err := child.RunApart(ctx, process.Env, process.Path, process.Args...)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, out)
	}
	text, err := os.ReadFile(h.file())
	return findings, errors.Join(err, json.Unmarshal(text, &findings))
}

// run is the process's part.
func (h hunt) run() error {
	return Setting{Dir: h.Dir}.stage(func(t testnet.T) {
		p := &pursuit{hunt: h, town: newTown(t, h.Mbit), homes: rand.Perm(homes)}
		p.spy = newSpy(t, testnet.Options{Relays: 6, Gateways: 4, Web: new(node.Web)})
		if h.Attack == "beat" {
			p.all = p.meet(p.beatConfigs())
		} else {
			p.all = p.meet(p.configs(wick.Fast))
		}
		plays := map[string]func() []Finding{"volleys": p.volleys, "upload": p.upload, "patient": p.patient, "beat": p.beat}
		must.Succeed(t, os.WriteFile(h.file(), must.Get(json.Marshal(plays[h.Attack]()))(t), 0o600))
	})
}

// A pursuit is a spy, and its sources in their town.
type pursuit struct {
	hunt
	*spy
	town  *town
	all   []*quarry
	homes []int // by source, for scoring
}

// configs returns the settings of the town's sources, each in its home.
func (p *pursuit) configs(control wick.Pacing) []wick.Config {
	configs := slices.Concat(p.sources(subjects, Pacings[p.Pacing]), p.sources(fastSources, control), p.sources(constantSources, wick.Constant))
	for i := range configs {
		configs[i].DialContext = dialFrom(addressOf(p.homes[i]))
		configs[i].Web = i < webSources
	}
	return configs
}

func (p *pursuit) sleepUntil(at float64) { time.Sleep(duration(at - p.town.now())) }

func (p *pursuit) volleys() []Finding {
	const (
		volleys  = 4
		hoarding = 180 * time.Second
		turn     = 25.0 // seconds, in which each source gets one
	)
	p.hoard(p.all)
	time.Sleep(hoarding)
	p.honest.Store(true) // or the sources' supplies would hide the volleys, on a slow uplink
	time.Sleep(20 * time.Second)
	// Every other home fills its own link for a second, a tenth of the time, as a video does.
	p.town.bustle(p.spy, 100*time.Millisecond, false, func() int { return 1 })
	p.town.ping(p.spy)
	began := p.town.now()
	times := make([][volleys]float64, len(p.all))
	fired := make([]float64, len(p.all))
	var shots sync.WaitGroup
	for i, q := range p.all {
		shots.Go(func() {
			for v := range volleys {
				p.sleepUntil(began + float64(v)*turn + rand.Float64()*(turn-4))
				times[i][v] = p.town.now()
				fired[i] += float64(p.volley(q, p.hoarded(q)/(volleys-v)))
			}
		})
	}
	shots.Wait()
	p.sleepUntil(began + volleys*turn + 4)

	full := func(source, home int) float64 {
		least := float64(queueLength)
		for _, at := range times[source] {
			least = min(least, p.town.late(home, at+0.5, at+2))
		}
		return least
	}
	landing := func(source int) func(float64) bool {
		return func(at float64) bool {
			return slices.ContainsFunc(times[source][:], func(shot float64) bool { return at > shot+0.1 && at < shot+2 })
		}
	}
	return slices.Concat(p.judge("by a full link", true, full), p.faint(landing), p.effort(fired))
}

func (p *pursuit) upload() []Finding {
	arrivals := map[*quarry][]float64{}
	p.listen(func(q *quarry, h *heard) {
		if len(h.plain) > 3500 && len(h.supply.Blocks) < 8 {
			arrivals[q] = append(arrivals[q], p.town.now())
		}
	})
	// Every other home sends a file of its own every five minutes, which takes 5 to 40 s.
	p.town.bustle(p.spy, 3*time.Second, true, func() int { return 5 + rand.N(35) })
	p.town.ping(p.spy)
	speeds := make([]float64, len(p.all))
	var uploads sync.WaitGroup
	minutes := max(p.Minutes, 1)
	for i, q := range p.all {
		size := 5000 << 10
		if i >= subjects+fastSources || i < subjects && Pacings[p.Pacing] == wick.Constant {
			size = 100 << 10 // which takes a constant source about as long
		}
		if i < subjects {
			size *= minutes
		}
		uploads.Go(func() {
			time.Sleep(20*time.Second + rand.N(120*time.Second))
			stream := must.Get(q.session.OpenStream(p.ctx, wick.Bulk))(p.t)
			began := time.Now()
			must.Get(stream.Write(make([]byte, size)))(p.t)
			ctx, giveUp := context.WithTimeout(p.ctx, time.Duration(4*minutes)*time.Minute) // on the slowest link
			defer giveUp()
			if stream.WaitSaved(ctx) != nil {
				size = int(q.session.Status().Streams[0].Saved)
				q.session.Close()
			}
			speeds[i] = float64(size>>10) / time.Since(began).Seconds()
		})
	}
	uploads.Wait()
	time.Sleep(12*time.Second + time.Duration(minutes-1)*time.Minute) // a longer upload is compared with a longer rest
	p.listen(nil)

	sent := func(source int) (from, to float64) {
		times := arrivals[p.all[source]]
		return quantile(times, 0.02) - 1, quantile(times, 0.98) - 1
	}
	// The link must be slow throughout, and idle just before and just after.
	full := func(source, home int) float64 {
		from, to := sent(source)
		during := min(p.town.late(home, from, (from+to)/2), p.town.late(home, (from+to)/2, to))
		return during - p.town.late(home, from-5, from-2) - p.town.late(home, to+3, to+8)
	}
	sending := func(source int) func(float64) bool {
		from, to := sent(source)
		return func(at float64) bool { return at > from && at < to }
	}
	return slices.Concat(p.judge("by a full link", true, full), p.faint(sending), p.median("a "+p.Pacing+" source's upload", "KiB/s", speeds))
}

// patient tosses a coin for each source in each round. On heads it lies to the source, which keeps its
// uplink busy with supplies, and fires the blocks that come in small volleys. The town is otherwise idle.
func (p *pursuit) patient() (findings []Finding) {
	const (
		round  = 20 // seconds
		volley = 160
		lag    = 1.5 // until what it does has reached the link
	)
	p.takeOver(p.all)
	p.town.ping(p.spy)
	began := p.town.now()
	heads := make([][]bool, len(p.all))
	fired := make([]float64, len(p.all))
	acting := func(source int) func(float64) bool {
		return func(at float64) bool { return heads[source][int(max(at-began-lag, 0))/round] }
	}
	second := 0
	for _, minutes := range p.readings(60) {
		for ; second < 60*minutes; second++ {
			p.sleepUntil(began + float64(second))
			for i, q := range p.all {
				if second%round == 0 {
					heads[i] = append(heads[i], rand.N(2) == 0)
				}
				if heads[i][second/round] {
					p.lie(q)
				}
				if heads[i][second/round] && (second+i)%3 == 0 {
					fired[i] += float64(p.volley(q, volley))
				}
			}
		}
		until := p.town.now()
		score := func(source, home int) float64 { return p.town.contrast(home, until, false, byDelay, acting(source)) }
		findings = append(findings, p.judge(fmt.Sprintf("in %d minutes", minutes), false, score)...)
	}
	return slices.Concat(findings, p.signal(acting), p.effort(fired))
}

// An activity tells, for a source, whether the service expects a queue on its link at a time.
type activity func(source int) func(at float64) bool

// faint looks for a delay that is too slight to fill a link.
func (p *pursuit) faint(acting activity) []Finding {
	judge := func(how string, weigh weight) []Finding {
		return p.judge(how, false, func(source, home int) float64 {
			return p.town.contrast(home, p.town.now(), true, weigh, acting(source))
		})
	}
	return slices.Concat(judge("by a faint delay", byDelay), judge("by the quickest echoes", byQuickest), p.signal(acting))
}

// signal reports what there is to find, if the pinger's own path had no noise.
func (p *pursuit) signal(acting activity) []Finding {
	added := make([]float64, len(p.all))
	for i := range added {
		added[i] = p.town.signal(p.homes[i], acting(i))
	}
	web := Finding{What: fmt.Sprintf("%d Mbit/s: the same, by WebSocket", p.town.kbit/1000), Unit: "µs", Success: quantile(added[:webSources], 0.5)}
	return append(p.median("what a "+p.Pacing+" source adds to a ping", "µs", added), web)
}

// judge takes for each source the home with the best score.
func (p *pursuit) judge(how string, limited bool, score func(source, home int) float64) []Finding {
	var named, ranks []float64
	for i := range p.all {
		scores := make([]float64, homes)
		for home := range scores {
			scores[home] = score(i, home)
		}
		own := scores[p.homes[i]]
		rank := auc([]float64{own}, slices.Delete(scores, p.homes[i], p.homes[i]+1))
		ranks = append(ranks, rank)
		named = append(named, float64(count(rank == 1)))
	}
	what := fmt.Sprintf("%d Mbit/s, %s: ", p.town.kbit/1000, how)
	stepped := Finding{What: what + p.Pacing + " sources named", Unit: "share", Chance: 1.0 / homes, Success: mean(named[:subjects])}
	stepped.Control = &Control{"the " + p.Pacing + " pacing", mean(named[subjects:][:fastSources])}
	if limited && p.town.kbit == slowestKept*1000 {
		stepped = stepped.within(luckyShare, stepped.Control.Without, stepped.Control.Success)
	}
	return []Finding{
		stepped,
		{What: what + "their rank", Unit: "AUC", Chance: 0.5, Success: mean(ranks[:subjects])},
		{What: what + "the eight constant ones named", Unit: "share", Chance: 1.0 / homes, Success: mean(named[subjects+fastSources:])},
		{What: what + "their rank", Unit: "AUC", Chance: 0.5, Success: mean(ranks[subjects+fastSources:])},
	}
}

// effort shows that the attack had the means: an attacker who got no blocks would prove nothing.
func (p *pursuit) effort(fired []float64) []Finding {
	if slices.Contains(fired[:subjects], 0) || slices.ContainsFunc(p.all, func(q *quarry) bool { return q.session.Err() != nil }) {
		p.t.Fatal("a source gave the service no blocks to fire, or saw through its lies")
	}
	return p.median("fired at a "+p.Pacing+" source", "blocks", fired)
}

// median reports a figure of the sources under test, beside that of the fast ones.
func (p *pursuit) median(what, unit string, bySource []float64) []Finding {
	found := Finding{What: fmt.Sprintf("%d Mbit/s: %s", p.town.kbit/1000, what), Unit: unit, Success: quantile(bySource[:subjects], 0.5)}
	found.Control = &Control{"the " + p.Pacing + " pacing", quantile(bySource[subjects:][:fastSources], 0.5)}
	return []Finding{found}
}
