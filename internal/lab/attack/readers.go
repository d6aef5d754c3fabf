package attack

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

var readersAttack = Attack{
	Name: "readers", Title: "a session's gateways, the relays and a watcher of its link guess whether it is a reader or a quiet source",
	Stage: virtualStage, Run: runReaders,
}

const readersAUC = 0.6

// A scene is a part of a session's life. All sessions go through the same ones, in order.
type scene struct {
	name     string
	from, to float64
	happen   func(*lookalike)
	control  flaw
}

var readersScenes = []scene{
	{"at opening", 0, 150, func(*lookalike) {}, noGreeting},
	{"as one of its gateways restarts, and then a fifth of a layer leaves", 150, 450, func(w *lookalike) {
		w.Crash(gatewayTier, []int{w.Own[0].Place}, time.Second, 25*time.Second)
		w.After(100*time.Second, func() { w.loseRelays(layerWidth / 5) })
	}, oldestFirst},
	{"as its desk dies, and half of a layer with it", 450, 700, func(w *lookalike) {
		w.loseDesk()
		w.loseRelays(layerWidth / 2)
	}, shortCount},
	{"as it is cut off for half a minute", 700, 950, func(w *lookalike) { w.Isolate(30 * time.Second) }, shortCount},
	{"as its whole cell restarts with no blocks", 950, 1200, (*lookalike).loseCell, noTicket},
	{"as its desk dies, and for 40 quiet minutes", 1200, 3600, (*lookalike).loseDesk, noTicket},
	{"as the network's keys change, and its own", 3600, 4800, func(w *lookalike) { w.Publish() }, oldestFirst},
}

// dozingScenes go on for longer, since a dozer shows so little in an hour.
var dozingScenes = append(slices.Clone(readersScenes), scene{from: 4800, to: 18000, happen: func(w *lookalike) {
	w.After(2400*time.Second, func() {
		w.Publish()
		w.RotateKeys()
	})
}})

func runReaders(ctx context.Context, s Setting) (findings []Finding, err error) {
	lives, err := watchLookalikes(ctx, s.Seed, s.size(1000, 8000), noFlaw, readersScenes, 0)
	if err != nil {
		return nil, err
	}
	for i, scene := range readersScenes {
		controls := s.size(120, 600)
		if scene.control == noGreeting { // it adds only a few acknowledgements to an opening
			controls = len(lives[i])
		}
		flawed, err := watchLookalikes(ctx, s.Seed, controls, scene.control, readersScenes[:i+1], 0)
		if err != nil {
			return nil, err
		}
		finding := Finding{What: scene.name, Unit: "AUC", Chance: 0.5, Success: learnAndGuess(lives[i])}
		findings = append(findings, finding.within(readersAUC, string(scene.control), learnAndGuess(flawed[i])))
	}
	findings = append(findings, Finding{What: "from all of that together", Unit: "AUC", Chance: 0.5, Success: learnAndGuess(together(lives))})
	dozers, err := watchDozers(ctx, s)
	if err != nil {
		return nil, err
	}
	findings = append(findings, dozers)
	if s.Short {
		return findings, nil
	}
	openings, err := watchRealOpenings(ctx, s)
	return append(findings, openings), err
}

// together joins what was seen of each session in all the scenes.
func together(lives [][]sample) []sample {
	whole := slices.Clone(lives[0])
	for _, later := range lives[1:] {
		for i := range whole {
			whole[i].features = slices.Concat(whole[i].features, later[i].features)
		}
	}
	return whole
}

// watchDozers repeats the attack on a network whose idle sessions doze, and returns the best guess.
func watchDozers(ctx context.Context, s Setting) (Finding, error) {
	const quietSlot = 5 * time.Minute
	lives, err := watchLookalikes(ctx, s.Seed, s.size(600, 8000), noFlaw, dozingScenes, quietSlot)
	if err != nil {
		return Finding{}, err
	}
	flawed, err := watchLookalikes(ctx, s.Seed, s.size(120, 600), onlyReadersDoze, dozingScenes[:1], quietSlot)
	if err != nil {
		return Finding{}, err
	}
	finding := Finding{What: "with dozing on, from the most telling part of five hours, or from all", Unit: "AUC", Chance: 0.5}
	for _, seen := range append(lives, together(lives)) {
		finding.Success = max(finding.Success, learnAndGuess(seen))
	}
	return finding.within(readersAUC, string(onlyReadersDoze), learnAndGuess(flawed[0])), nil
}

// watchLookalikes runs n sessions, of which every other one is a reader, through some scenes. It returns what was seen in each.
func watchLookalikes(ctx context.Context, seed uint64, n int, f flaw, scenes []scene, quietSlot time.Duration) ([][]sample, error) {
	seen := make([][]sample, len(scenes))
	for i := range seen {
		seen[i] = make([]sample, n)
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < n && running.Err() == nil; i++ {
		group.Go(func() error {
			w := newLookalike(rand.New(rand.NewPCG(seed, uint64(i))), i%2 == 0, f, quietSlot)
			for number, scene := range scenes {
				w.seen = linkTrace{}
				scene.happen(w)
				w.runUntil(scene.to)
				seen[number][i] = sample{w.seen.features(scene.from, scene.to), !w.isReader}
			}
			return w.err
		})
	}
	return seen, cmp.Or(group.Wait(), ctx.Err())
}

// A linkTrace is the times at which things were seen of one session.
type linkTrace struct {
	up, down []float64
	aged     []float64 // the replies that needed an earlier key than their gateway's present one
	first    []float64 // the replies at the first of its gateways
	stubs    int       // that it gave a gateway which had restarted
}

// features counts packets in windows that run from a scene's start and from its first reply, and describes the gaps between them.
func (t *linkTrace) features(from, to float64) (features []uint8) {
	firstReply := to
	if len(t.down) > 0 {
		firstReply = t.down[0]
	}
	features = append(features, small(t.stubs), small(int(firstReply-from)), small(int(25*(firstReply-from))))
	for _, times := range [][]float64{t.up, t.down, t.aged, t.first} {
		between := func(start, end float64) uint8 {
			i, _ := slices.BinarySearch(times, start)
			j, _ := slices.BinarySearch(times, end)
			return small(j - i)
		}
		features = append(features, small(len(times)), small(len(times)/4))
		for _, start := range []float64{from, firstReply} {
			last := 0.0
			for _, after := range []float64{0.5, 1, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 12, 16, 24, 32, 64, 128} {
				features = append(features, between(start, start+after), between(start+last, start+after))
				last = after
			}
		}
	}
	return slices.Concat(features, gaps(t.up, t.up), gaps(t.down, t.down), gaps(t.up, t.down), gaps(t.down, t.up))
}

// gaps returns a histogram of how long each of some times came after the last of others.
func gaps(earlier, later []float64) []uint8 {
	bounds := []float64{0.1, 0.25, 0.5, 1, 2, 3, 4, 8, 16}
	histogram := make([]uint8, len(bounds)+1)
	for _, at := range later {
		if i, _ := slices.BinarySearch(earlier, at); i > 0 {
			bin, _ := slices.BinarySearch(bounds, at-earlier[i-1])
			histogram[bin] = small(int(histogram[bin]) + 1)
		}
	}
	return histogram
}
