package archiver_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/base/stall"
	"example.org/wick/internal/base/when"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

// cellBehind is running, and reaches each archive through something.
func cellBehind(t *testing.T, size int, through func(archivelog.Archive) archivelog.Archive) *cell {
	c := emptyCell(t, size, twoArchives())
	for _, n := range c.nodes {
		for i, a := range n.cfg.Archives {
			n.cfg.Archives[i] = through(a)
		}
		must.Succeed(t, replica.Create(n.cfg))
	}
	c.start()
	c.awaitArchived()
	return c
}

func (c *cell) delay(d time.Duration) {
	for _, a := range c.archives {
		a.Delay.Store(int64(d))
	}
}

// slowSurveys holds up each listing of the whole log.
type slowSurveys struct {
	archivelog.Archive
	by *atomic.Int64
}

func (s slowSurveys) List(ctx context.Context, folder, after string) ([]string, error) {
	if after == folder {
		when.Sleep(ctx, time.Duration(s.by.Load()))
	}
	return s.Archive.List(ctx, folder, after)
}

// A lagJudge writes a count several times a second, and sees which of those the archives' objects have.
type lagJudge struct {
	*cell
	keys      archivelog.Keys
	confirmed []time.Time    // of each count
	has       map[string]int // how many counts an object reaches
	held      [2]int         // and each archive
}

func (j *lagJudge) write(s *store.Store) {
	ctx, cancel := context.WithTimeout(j.t.Context(), 200*time.Millisecond)
	defer cancel()
	if s.Swap(ctx, store.Change{Key: fmt.Sprintf("%x/count %d", rand.Uint64(), len(j.confirmed)+1), Value: []byte{1}}, 0) == nil {
		j.confirmed = append(j.confirmed, time.Now())
	}
}

// loss returns the age of the oldest confirmed count that some archive lacks.
func (j *lagJudge) loss() (most time.Duration) {
	for i, a := range j.archives {
		for name, body := range a.Objects() {
			if _, read := j.has[name]; !read {
				j.has[name] = j.reach(name, body)
			}
			j.held[i] = max(j.held[i], j.has[name])
		}
		if j.held[i] < len(j.confirmed) {
			most = max(most, time.Since(j.confirmed[j.held[i]]))
		}
	}
	return most
}

func (j *lagJudge) reach(name string, body []byte) (reach int) {
	for _, o := range j.keys.Listing([]string{strings.TrimPrefix(name, j.keys.Folder())}).Objects {
		_, changes, err := j.keys.Open(secret, archivelog.Part{Object: o, Body: body})
		must.Succeed(j.t, err)
		for _, c := range changes {
			_, text, _ := strings.Cut(string(c.Key), "/count ")
			count, _ := strconv.Atoi(text)
			reach = max(reach, count)
		}
	}
	return reach
}

// watch fails if a node has no trouble while over two seconds are at stake. It returns the share of looks with no trouble, and the worst loss.
func (j *lagJudge) watch(d time.Duration) (green float64, worst time.Duration) {
	looks := 0.0
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(130 * time.Millisecond) {
		serving := j.serving()
		j.write(serving[rand.IntN(len(serving))])
		loss := j.loss()
		worst = max(worst, loss)
		for _, s := range j.serving() {
			looks++
			if s.Log().Trouble() != "" {
				continue
			}
			green++
			if loss > 2*time.Second {
				j.t.Fatalf("a node has no trouble, and a restore would lose %v", loss)
			}
		}
	}
	return green / looks, worst
}

func judgedCell(t *testing.T) (j *lagJudge, surveyDelay *atomic.Int64) {
	surveyDelay = new(atomic.Int64)
	c := cellBehind(t, 3, func(a archivelog.Archive) archivelog.Archive { return slowSurveys{a, surveyDelay} })
	return &lagJudge{cell: c, keys: must.Get(c.nodes[0].cfg.LogKeys())(t), has: map[string]int{}}, surveyDelay
}

func TestWithNoTroubleARestoreLosesAtMostTwoSeconds(t *testing.T) {
	for seed := 1; seed <= seeds(); seed++ {
		virtual.Run(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			j, surveyDelay := judgedCell(t)
			draw := rand.New(rand.NewPCG(uint64(seed), 85))
			for _, fault := range draw.Perm(6) {
				surveyDelay.Store(draw.Int64N(int64(6 * time.Second)))
				j.delay(50*time.Millisecond + time.Duration(draw.Int64N(int64(800*time.Millisecond))))
				leader := story{cell: j.cell}.leader()
				a := j.archives[draw.IntN(2)]
				slow := func(bool) { j.delay(time.Second + time.Duration(draw.Int64N(int64(time.Second)))) }
				restart := func(on bool) {
					leader.stop()
					if !on {
						leader.launch()
					}
				}
				cutAll := func(on bool) {
					for _, n := range j.nodes {
						n.Cut.Store(on)
					}
				}
				set := []func(bool){a.Down.Store, a.Hung.Store, leader.Cut.Store, slow, restart, cutAll}[fault]
				set(true)
				j.watch(5 * time.Second)
				set(false)
				limit := patient(t)
				j.delay(50 * time.Millisecond)
				j.watch(time.Second)
				for j.trouble() != "" {
					must.Succeed(t, limit.Err())
					j.watch(time.Second)
				}
			}
		})
	}
}

func TestHealthIsSteadyWhateverTheArchivesTake(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		j, _ := judgedCell(t)
		for _, ms := range []time.Duration{50, 600, 1100, 1500, 2000} {
			j.delay(ms * time.Millisecond)
			j.watch(3 * time.Second)
			if green, _ := j.watch(5 * time.Second); green != map[bool]float64{true: 1}[ms < 1000] {
				t.Errorf("at %d ms a request, %.2f of the looks find no trouble", ms, green)
			}
		}
	})
}

func TestASlowSurveyHoldsUpNoSegment(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		j, surveyDelay := judgedCell(t)
		surveyDelay.Store(int64(8 * time.Second))
		j.skew.Add(int64(archivelog.SnapshotEvery)) // a survey follows each snapshot
		if _, worst := j.watch(10 * time.Second); worst > 2*time.Second {
			t.Errorf("a restore would have lost %v", worst)
		}
	})
}

func TestANewLeadersSegmentsDoNotWaitForItsSurvey(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		j, surveyDelay := judgedCell(t)
		j.watch(2 * time.Second)
		surveyDelay.Store(int64(time.Hour))
		story{cell: j.cell}.leader().stop()
		if _, worst := j.watch(6 * time.Second); worst > 2*time.Second {
			t.Errorf("a restore would have lost %v", worst)
		}
		if j.serving()[0].Log().Archived(t.Context()) == nil {
			t.Error("a barrier passes with no survey")
		}
		j.stop()
		j.start() // nor does a cold start
	})
}

func TestAFollowerThatKeepsRestartingStopsNeitherTheLogNorABarrier(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		j, surveyDelay := judgedCell(t)
		surveyDelay.Store(int64(5 * time.Second))
		j.delay(400 * time.Millisecond)
		leader := story{cell: j.cell}.leader()
		failing := j.nodes[(slices.Index(j.nodes, leader)+1)%3]
		passed := make(chan error, 1)
		for turn := range 4 {
			failing.stop()
			failing.launch()
			if turn == 0 {
				go func() { passed <- leader.store.Load().Log().Archived(t.Context()) }()
			}
			if _, worst := j.watch(1500 * time.Millisecond); worst > 2*time.Second {
				t.Fatalf("a restore would have lost %v", worst)
			}
		}
		if len(passed) == 0 || <-passed != nil {
			t.Error("no barrier passed meanwhile")
		}
	})
}

// A narrowLink carries 3 Mbit/s in all. One large put in failEvery fails.
type narrowLink struct {
	turn      when.Mutex
	narrow    atomic.Bool
	failEvery int64
	large     atomic.Int64
	carried   atomic.Int64
}

type overLink struct {
	archivelog.Archive
	*narrowLink
}

func (l *narrowLink) carry(ctx context.Context, size int) error {
	const piece = 32 << 10
	for ; size > 0 && l.narrow.Load() && ctx.Err() == nil; size -= piece {
		l.turn.Lock()
		time.Sleep(time.Second * piece / (375 << 10))
		l.turn.Unlock()
		l.carried.Add(piece)
		stall.Progress(ctx)
	}
	return ctx.Err()
}

func (o overLink) Put(ctx context.Context, name string, body []byte) error {
	if o.narrow.Load() && len(body) > 1<<20 && o.large.Add(1)%o.failEvery == 0 {
		return errors.New("the connection is reset")
	}
	if err := o.carry(ctx, len(body)); err != nil {
		return err
	}
	return o.Archive.Put(ctx, name, body)
}

func TestALargeSegmentCrossesANarrowLinkOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		link := &narrowLink{failEvery: 3}
		c := cellBehind(t, 1, func(a archivelog.Archive) archivelog.Archive { return overLink{a, link} })
		const size = 20 << 20
		for _, a := range c.archives {
			a.Down.Store(true)
		}
		for i := range size / (200 << 10) {
			must.Succeed(t, c.serving()[0].Swap(patient(t), store.Change{Key: fmt.Sprint("large/", i), Value: make([]byte, 200<<10)}, 0))
		}
		link.narrow.Store(true)
		for _, a := range c.archives {
			a.Down.Store(false)
		}
		for began := time.Now(); c.trouble() != ""; time.Sleep(time.Second) {
			if time.Since(began) > 3*time.Minute {
				t.Fatalf("the log has not caught up after %d MiB: %s", link.carried.Load()>>20, c.trouble())
			}
		}
		if carried := link.carried.Load(); carried > 2*size*5/4 {
			t.Errorf("two copies of %d MiB took %d", size>>20, carried>>20)
		}
		link.narrow.Store(false)
		c.awaitArchived()
		c.rehearse(barrier{}, c.archives[0])
	})
}

func TestPruningKeepsUpWithASlowArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a := &storetest.Archive{}
		c := newCell(t, 1, []*storetest.Archive{a})
		const objects = 60
		time.Sleep(objects * archivelog.BeatEvery)
		c.delay(2 * time.Second)
		began := time.Now()
		must.Succeed(t, c.serving()[0].Log().Prune(t.Context()))
		if took := time.Since(began); took > objects*archivelog.BeatEvery {
			t.Errorf("a minute's objects take %v to prune", took)
		}
	})
}
