package session

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/stream"
)

// BenchmarkReplyWait runs the real state machines over the simulated network, with traffic of the
// scenarios' shape, and reports waits in simulated seconds. It has no CPU, disks or sockets, and
// takes seconds, so it is where a policy is tried first.
func BenchmarkReplyWait(b *testing.B) {
	tight := lossy()
	tight.config = IntakeConfig{Capacity: 16, BlocksPerReply: 2}
	models := map[string]model{
		"newsday": {conditions: lossy(), sessions: 40000, bursts: 100, surged: 0.05, failing: 5},
		"sixteen": {conditions: tight, sessions: 8000, bursts: 30, surged: 0.05},
		"crowded": {conditions: lossy(), sessions: 2000, bursts: 30},
	}
	for _, percent := range []int{0, 2, 5, 15, 20, 30} {
		models[fmt.Sprint("loss-", percent)] = model{conditions: lossy().losing(float64(percent) / 100), sessions: 8000, bursts: 20, surged: 0.05}
	}
	for name, m := range models {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				m.run(b, rand.Uint64())
			}
		})
	}
}

type model struct {
	conditions
	sessions int
	bursts   float64 // a second, over all sessions, each way
	surged   float64 // the share of sessions that are sent twelve quick messages
	failing  int     // relays of the middle layer that crash, and as many again that go silent
}

const modelDuration = 3 * time.Minute

func (m model) run(b *testing.B, seed uint64) {
	var (
		mu           sync.Mutex
		waits        [2][]float64 // by sender
		total        tally
		weights, all = make([]float64, m.sessions), 0.0
		group        errgroup.Group
	)
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -0.6)
		all += weights[rank]
	}
	group.SetLimit(runtime.GOMAXPROCS(0))
	for rank, weight := range weights {
		group.Go(func() error {
			got, t := m.session(b, seed+uint64(rank), m.bursts*weight/all)
			mu.Lock()
			defer mu.Unlock()
			waits[0], waits[1] = append(waits[0], got[0]...), append(waits[1], got[1]...)
			total.slots, total.issued, total.starved = total.slots+t.slots, total.issued+t.issued, total.starved+t.starved
			total.forward, total.credentialBytes = total.forward+t.forward, max(total.credentialBytes, t.credentialBytes)
			for purpose, n := range t.spent {
				total.spent[purpose] += n
			}
			return nil
		})
	}
	_ = group.Wait()

	slices.Sort(waits[0])
	slices.Sort(waits[1])
	replies, seconds := waits[stream.Intake], modelDuration.Seconds()
	quantile := func(sorted []float64, q float64) float64 { return sorted[int(q*float64(len(sorted)-1))] }
	for unit, value := range map[string]float64{
		"ns/op": 0, "p50": quantile(replies, 0.5), "p99": quantile(replies, 0.99), "p999": quantile(replies, 0.999), "max": quantile(replies, 1),
		"source-p99":     quantile(waits[stream.Source], 0.99),
		"blocks/message": float64(total.spent[ForData]+total.spent[ForRepair]) / float64(len(replies)),
		"starved":        float64(total.starved),
		"receipts/s":     float64(total.spent[ForControl]) / seconds, "issued/s": float64(total.issued) / seconds,
		"slots/s": float64(total.slots) / seconds, "forward/s": float64(total.forward) / seconds,
		"credential-B": float64(total.credentialBytes),
	} {
		b.ReportMetric(value, unit)
	}
}

func (w *world) logNormal(median, p99, most float64) int {
	return int(min(max(math.Round(median*math.Exp(w.rand.NormFloat64()*math.Log(p99/median)/2.326)), 1), most))
}

// session returns the waits of one session's messages, by sender.
func (m model) session(b *testing.B, seed uint64, bursts float64) (waits [2][]float64, _ tally) {
	w := newWorld(b, seed, m.conditions).open()
	id := w.chat(false)
	w.run(20 * time.Second)
	w.tally = tally{}

	type message struct {
		end uint64
		at  time.Time
	}
	var waiting [2][]message
	w.onDelivered = func(to stream.Side, _ stream.ID, upTo uint64) {
		for queue := &waiting[1-to]; len(*queue) > 0 && (*queue)[0].end <= upTo; *queue = (*queue)[1:] {
			waits[1-to] = append(waits[1-to], w.now.Sub((*queue)[0].at).Seconds())
		}
	}
	burst := func(side stream.Side, at time.Duration, count int, gap time.Duration, median, p99, most float64) {
		for range count {
			w.after(at, func() {
				const framing = 20
				end := w.write(side, w.mux(side).Stream(id), framing+w.logNormal(median, p99, most))
				waiting[side] = append(waiting[side], message{end, w.now})
			})
			at += w.exponential(gap)
		}
	}
	between := time.Duration(float64(time.Second) / bursts)
	for at := w.exponential(between); at < modelDuration; at += w.exponential(between) {
		burst(stream.Intake, at, w.logNormal(2, 12, 30), 700*time.Millisecond, 120, 1500, 8000)
	}
	for at := w.exponential(between); at < modelDuration; at += w.exponential(between) {
		burst(stream.Source, at, w.logNormal(1, 6, 12), 3*time.Second, 150, 2500, 20000)
	}
	if w.rand.Float64() < m.surged {
		burst(stream.Intake, w.uniform(130*time.Second, 140*time.Second), 12, 200*time.Millisecond, 300, 1000, 2000)
	}
	if failing := w.rand.Perm(m.relays)[:2*m.failing]; m.failing > 0 {
		w.after(50*time.Second, func() {
			w.crash(1, failing[:m.failing], 2*time.Second, 40*time.Second)
			w.crash(1, failing[m.failing:], 10*time.Second, 40*time.Second)
		})
	}
	w.run(modelDuration)
	counted := w.tally
	w.run(time.Minute)
	w.require(w.until(10*time.Minute, w.idle), "messages were never delivered")
	counted.spent[ForData], counted.spent[ForRepair] = w.tally.spent[ForData], w.tally.spent[ForRepair]
	return waits, counted
}
