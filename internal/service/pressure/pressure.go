// Package pressure decides what one intake node takes on: who may enter, at what price, who makes
// way, and how much each session may add. It has no clock, goroutine or I/O. Measurements and the
// time go in, and decisions come out. Its methods may be called from any goroutine.
//
// Nothing tells one stranger from a crowd, so it does not try. Each budget is free until most of it
// is used. From then on strangers together get only a small part of what is left each second, and
// part of that is kept for newcomers' first words. Those whom the service knows have a reserve beyond.
//
// It promises that no price or ration outlasts its cause by a minute, and that a source is held
// back before its bytes are acknowledged, so that whatever frees room always runs.
//
//	pressure.go  each session's account, and the node's measurements
//	door.go      the price of a new session
//	seats.go     who gets a seat, and who makes way
//	room.go      how much each session may add
//	grants.go    how uploads share memory
//	strain.go    what gives way when commits are slow
//	uploads.go   how much of the links uploads may take
//	replies.go   how many replies may be in flight
package pressure

import (
	"sync"
	"time"

	"example.org/wick/internal/base/when"
)

// Config is a node's limits.
type Config struct {
	Seats     int           // in the whole cell
	Memory    int64         // for the spool's index and the streams together
	LeastWork int           // the operator's price, in bits
	Hold      time.Duration // the network's, by which timeouts are stretched
	QuietSlot time.Duration // the network's, or zero
}

// A Standing is what the service thinks of a session.
type Standing uint8

const (
	Firm      Standing = iota // never makes way, and is not rationed
	Guest                     // the same, until it falls silent
	Known                     // likewise, and has the reserve
	Stranger                  // is rationed, and makes way for a return too
	Idle                      // a stranger who has begun nothing, and makes way for anyone
	Unwanted                  // the same, and may add nothing
	Opening                   // its source has yet to show that it has the keys
	Abandoned                 // and has taken so long that it may never
	standings
)

func (s Standing) rationed() bool { return s >= Stranger }
func (s Standing) idle() bool     { return s == Idle || s == Unwanted }

// A Status is how one session stands at the end of a pass.
type Status struct {
	Standing Standing
	Seated   bool      // it is running, or opening
	Opened   time.Time // on whichever node
	Heard    time.Time // from its source
	Buffered int64     // bytes in its streams
	Memory   int64     // those of them that are in memory
	Uploads  int       // bulk streams that its source has ever opened
}

// An Account is one session's part of its node. It lives only in its owner's memory.
type Account struct {
	Session interface{ Wake() } // Wake has it take a pass, and must not wait

	status  Status
	since   time.Time // when it got its standing here
	entered time.Time // when it came through this node's door; zero if it was loaded
	welcome bool      // so few came then that its first words are outside the ration
	tab     int64     // all that it has cost
	leaving bool      // it has been told to make way
	loan    loan
}

// A Measurement is the node's spool, which has all the cell's sessions in it.
type Measurement struct {
	Keys       int64
	Spool, Cap int64         // in bytes
	Full       bool          // the spool is at its cap, or the disk is nearly full
	DiskSpare  int64         // what the disk can take before sources must add nothing
	Sync       time.Duration // what its disk takes
	Unsaved    time.Duration // since the last commit that is saved began
	Outrun     bool          // the cell writes too fast for a node that is catching up
	Share      float64       // of the cell's sessions that fall to this node
	Spared     bool          // most of the cell's nodes commit quickly, so it is not full
}

// A Machine is the pressure on one node.
type Machine struct {
	cfg Config

	mu         sync.Mutex
	measured   Measurement
	measuredAt time.Time

	accounts    map[*Account]bool // those that are seated
	counts      [standings]int    // of them
	buffered    int64
	memory      int64
	knownMemory int64

	door    door
	house   house
	ration  purse // of room, for strangers
	strain  strain
	grants  grants
	uploads uploads

	replies replies
}

// New returns a Machine that is to be told of a [Measurement] at once, and then a few times a second.
func New(cfg Config) *Machine {
	return &Machine{
		cfg: cfg, accounts: map[*Account]bool{}, strain: strain{pace: mostPace, quickest: time.Hour},
		uploads: uploads{quickest: time.Hour},
		replies: replies{writers: map[*Account]*writer{}, cohorts: []*cohort{{}}},
	}
}

func (m *Machine) stretch(timeout time.Duration) time.Duration {
	return when.Stretch(timeout, m.cfg.Hold)
}

// Measure takes a measurement, and passes on all that follows from it.
func (m *Machine) Measure(now time.Time, measured Measurement) {
	m.mu.Lock()
	defer m.mu.Unlock()
	elapsed := now.Sub(m.measuredAt)
	m.measured = measured
	m.measuredAt = now
	m.ration.refill(elapsed, rationDepth, m.roomRate()*measured.Share, measured.Full || m.indexIsShort())
	m.strain.refill(elapsed)
	m.replies.measure(now, elapsed, m.stretch(dueAfter)+dueSyncs*measured.Sync)
	m.uploads.measure(m.wholePool(), elapsed, m.strain.overdue(measured))
	m.grants.paused = m.uploads.jammed || measured.Outrun
	m.grants.pool = m.uploads.pool(m.wholePool()) // if that is less than is drawn, the rest comes back as it is used
	m.grants.least = m.uploads.leastPortion(m.grants.pool)
	m.grants.serve(nil)
	m.watchOpenings(now)
	m.countSilent(now)
}

// Enter begins the account of a session that has just been given a seat.
func (m *Machine) Enter(now time.Time, a *Account) {
	m.mu.Lock()
	defer m.mu.Unlock()
	a.entered = now
	a.welcome = m.ration.short || m.door.passed <= trickle
}

// Report takes a session's status. After the zero Status, nothing is kept of the account.
func (m *Machine) Report(now time.Time, a *Account, status Status) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if status.Standing != a.status.Standing {
		a.since = now
		a.leaving = false
	}
	if status.Seated && !a.status.Seated {
		m.accounts[a] = true
	} else if a.status.Seated && !status.Seated {
		delete(m.accounts, a)
	}
	m.charge(a, max(status.Memory-a.status.Memory, 0)) // or pieces out of order would be free until they were saved
	m.count(a.status, -1)
	m.count(status, 1)
	a.status = status
}

func (m *Machine) count(s Status, sign int64) {
	m.buffered += sign * s.Buffered
	m.memory += sign * s.Memory
	if s.Standing == Known {
		m.knownMemory += sign * s.Memory
	}
	if s.Seated {
		m.counts[s.Standing] += int(sign)
	}
}

// A State is what an operator may see of a node's pressure.
type State struct {
	Price           int // of a new session, in bits
	Seated          int // in the whole cell
	Idle, Abandoned int

	Buffered, Memory int64 // in streams, and of that in memory
	StreamsBudget    int64
	Kept             int64 // memory that only deleting frees
	Granted          int64
	HeldBack         int // sessions whose source has bulk bytes to send, and no grant

	Rationed   bool // room is short, so strangers are slowed
	IndexShort bool // and the index is a reason
	Closed     bool // strangers have used all their part of it
	Brimming   bool // nobody may add anything
	Strained   bool
	Overloaded bool

	RepliesInFlight, RepliesBudget int64 // in packets; the budget is zero while there is none
}

// State returns how things stand.
func (m *Machine) State(now time.Time) State {
	m.mu.Lock()
	defer m.mu.Unlock()
	return State{
		Price: m.price(now, &m.door), Seated: m.house.seated, Idle: m.idle(), Abandoned: m.counts[Abandoned],
		Buffered: m.buffered, Memory: m.memory, StreamsBudget: m.streamsBudget(), Kept: m.kept(),
		Granted: m.grants.drawn, HeldBack: m.grants.heldBack,
		Rationed: m.ration.short, IndexShort: m.indexIsShort(), Closed: m.strangersRoom() <= 0, Brimming: m.brimming(),
		Strained: m.strain.strained, Overloaded: m.strain.overloaded,
		RepliesInFlight: int64(m.replies.inFlight), RepliesBudget: int64(m.replies.budget),
	}
}
