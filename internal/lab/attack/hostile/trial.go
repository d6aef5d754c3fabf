package hostile

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/desk"
)

// A Trial is one Attacker doing its worst to the real tip line, on its default settings, while
// honest sources and editors go about their business.
type Trial struct {
	Network  testnet.Options
	Attacker Attacker
	Desks    Desks
	// Thorough adds further tricks, has the answered and the returned upload too, and times newcomers before and after.
	Thorough bool

	Honest   int
	Messages int           // a second, each from an editor to a random honest source, which answers it
	Every    time.Duration // between newcomers, between returns, and between an editor's rounds of chores

	Calm   time.Duration // of honest traffic before the attack
	Length time.Duration // of the attack
	Rest   time.Duration // from its end to the end of the second measure of idleness
	Idle   time.Duration // how long each of those measures takes

	// Progress, if it is not nil, is told how things stand as each trick ends.
	Progress io.Writer
}

// Tried is what a Trial came to. Waits are in seconds, and sizes in bytes.
type Tried struct {
	CalmReplies, Replies []float64 // from when an editor's message was due until its source had saved it
	Newcomers            []float64 // from dialling until the newsroom had saved a first message
	Documents            []float64 // from then until a newcomer's document had its receipt
	Returns              []float64 // from dialling until a source had its history back
	Chores               []float64 // for an editor to sign in, list, read and delete

	// Only if the trial is thorough:
	NewcomersBefore, NewcomersAfter             []float64
	AnsweredUpload, ReturnsWrite, ReturnsUpload []float64
	Found, Behind                               []float64 // searches for a tip, by their outcome

	Sent     float64 // by the attacker
	Sessions float64 // the most that were open
	Bits     float64 // the most work that was asked for
	Spool    float64 // the most on one node
	Memory   float64 // the most that one desk had resident
	Others   float64 // the most that this process had: every relay, gateway, authority and honest source

	IdleBefore, IdleAfter float64 // the cores that all desks used with nothing to do
	Left, Unpurged        int     // the attacker's sessions and conversations that the operator saw, before the purge and after
	Filed                 int     // the attacker's conversations among those, before the purge
	Purge                 float64 // the wait for that
}

// A trial is a Trial under way.
type trial struct {
	Trial
	*tipLine
	*bystanders
	began time.Time // the attack

	mu     sync.Mutex
	result Tried
}

// Mount runs the trial. It is an error if an honest source is kept out, a message or a tip is lost,
// an editor is refused, or a step of the desk's fails.
func (cfg Trial) Mount(t testnet.T) Tried {
	s := &trial{Trial: cfg, tipLine: startTipLine(t, cfg.Network, cfg.Desks)}
	s.gather()
	s.result.IdleBefore = s.idleCores()
	s.converse(cfg.Calm, &s.result.CalmReplies)
	if cfg.Thorough {
		s.welcome(cfg.Rest, &s.result.NewcomersBefore)
	}

	s.began = time.Now()
	s.besiege()
	ended := time.Now()
	s.awaitReplies()
	time.Sleep(time.Until(ended.Add(cfg.Rest - cfg.Idle)))
	s.result.IdleAfter = s.idleCores()
	s.report("rest", nil)

	if cfg.Thorough {
		s.welcome(cfg.Rest, &s.result.NewcomersAfter)
	}
	s.visitors.Wait()
	s.purge()
	s.report("purge", nil)
	s.uploaders.Wait()
	s.checkTips()
	for _, d := range s.desks {
		if strings.Contains(logOf(d), "the handler failed") {
			t.Error("a step failed at a desk: ", logOf(d))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.result
}

// besiege runs the attacker beside the honest traffic, and watches the desks.
func (s *trial) besiege() {
	start := time.Now()
	orders := &assault{
		Attacker: s.Attacker, Network: s.Net.NetworkFile, Address: s.Address, Desks: s.urls, Editor: s.staff[0].name,
		Dir: s.t.TempDir(), Start: start, Length: s.Length, Thorough: s.Thorough,
	}
	attacker := startChild(s.t, part{Assault: orders}, fmt.Sprint("GOMAXPROCS=", s.Attacker.Cores))
	end := start.Add(s.Length)
	s.visitors.Go(func() { s.converse(s.Length, &s.result.Replies) })
	s.visitors.Go(func() { s.everyUntil(end, func() { s.newcomer(&s.result.Newcomers) }) })
	s.visitors.Go(func() { s.everyUntil(end, s.comeBack) })
	s.visitors.Go(func() { s.doChores(end) })

	for current := orders.trickAt(0); time.Now().Before(end); time.Sleep(time.Second / 2) {
		s.observe()
		due := orders.trickAt(float64(time.Since(start)) / float64(s.Length))
		if due != current {
			s.report(string(current), attacker)
			current = due
		}
	}
	s.report(string(trickAll), attacker)
	must.Succeed(s.t, attacker.HangUp(context.Background()))
}

// observe notes the peaks so far, and returns the desks' metrics.
func (s *trial) observe() gauges {
	g := scrape(s.t, s.Service)
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.result
	r.Sessions = max(r.Sessions, g.sum["sessions"])
	r.Bits = max(r.Bits, g.most["work_bits"])
	r.Spool = max(r.Spool, g.most["spool_bytes"])
	r.Others = child.PeakMemory(os.Getpid())
	for _, d := range s.desks {
		r.Memory = max(r.Memory, child.PeakMemory(d.Pid()))
	}
	return g
}

// report writes a line of progress. The attacker is nil once it has gone.
func (s *trial) report(after string, attacker *child.Process) {
	const mib = 1 << 20
	g := s.observe()
	left := s.survey()
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.result
	if attacker != nil {
		said := logOf(attacker)
		fmt.Sscanf(said[max(strings.LastIndex(said, sentLine), 0):], sentLine+"%g", &r.Sent)
	}
	if s.Progress == nil {
		return
	}
	fmt.Fprintf(s.Progress, "after %-10s  sent %5.0f MiB  sessions %6.0f  work %2.0f bits  filed %4d MiB  spool %4.0f MiB  peak memory %4.0f MiB  index %3.0f MiB  strain %.0f  desks' CPU %4.0f s  reply p99 %5.2f s\n",
		after, r.Sent/mib, g.sum["sessions"], g.most["work_bits"], left.Bytes/mib, g.most["spool_bytes"]/mib, r.Memory/mib,
		g.most["kept_memory_bytes"]/mib, g.most["strain"], s.desksTime().Seconds(), p99(r.Replies[s.reported:]))
	s.reported = len(r.Replies)
}

func (s *trial) desksTime() (sum time.Duration) {
	for _, d := range s.desks {
		used, _ := child.ProcessorTime(d.Pid()) // zero where it cannot be read
		sum += used
	}
	return sum
}

func (s *trial) idleCores() float64 {
	before := s.desksTime()
	time.Sleep(s.Idle)
	return float64(s.desksTime()-before) / float64(s.Idle)
}

func (s *trial) operator() desk.Operator {
	return desk.Operator{URL: s.urls[0], Key: s.key, Client: s.http}
}

// survey sums up what an operator would see of the time since the attack began.
func (s *trial) survey() (sum desk.Leavings) {
	for _, slice := range must.Get(s.operator().Survey(s.ctx, desk.Window{Since: s.began, Until: time.Now()}))(s.t) {
		sum.Idle += slice.Idle
		sum.Empty += slice.Empty
		sum.Unread += slice.Unread
		sum.Bytes += slice.Bytes
	}
	return sum
}

func (s *trial) left() int {
	sum := s.survey()
	return sum.Idle + sum.Empty + sum.Unread
}

// purge does what an operator would with lanternpost-desk purge --unread.
func (s *trial) purge() {
	s.result.Left = s.left()
	s.result.Filed = s.survey().Unread - len(s.result.Newcomers) - len(s.result.NewcomersAfter)
	start := time.Now()
	must.Get(s.operator().Purge(s.ctx, desk.Purge{Window: desk.Window{Since: s.began, Until: start}, Unread: true}))(s.t)
	s.result.Purge = time.Since(start).Seconds()
	// The survey follows the cluster a moment behind.
	for patience := time.Now().Add(stepTimeout); s.left() > 0 && time.Now().Before(patience); {
		time.Sleep(time.Second / 4)
	}
	s.result.Unpurged = s.left()
}

// note adds the time since start to a list of the result's.
func (s *trial) note(waits *[]float64, start time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*waits = append(*waits, time.Since(start).Seconds())
}
