package pressure

// Room is memory and the spool. The memory budget is spent like this:
//
//	what is kept: the index of the spool's keys                          up to all of it
//	streams: what is left of the budget, and at least a quarter of it
//	    bulk bytes that are granted and not yet saved (grants.go)        half of that
//	    copies of saved bytes, which spare a read of the spool           a quarter
//	    what comes with no grant: chat, and the start of an upload       the rest
//
// and these are the levels at which sessions are slowed and stopped:
//
//	                                    index, of the budget   spool, of its cap
//	a stranger has only fewUploads      1/4                    1/4
//	strangers are rationed              3/4                    1
//	uploads do not begin; they stop                            1; 1 1/4
//	the same, for the Known                                    1 1/2; 1 3/4
//	strangers add nothing               1                      1 7/8
//	nobody adds anything                1 1/8                  2

import (
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
)

const (
	// keyMemory is what etcd's index takes for one key of the spool: 197 bytes, and some history.
	keyMemory = 256
	// A cost is counted in bytes, with keyCost for each key. By default that is the same part of either budget.
	keyCost = 1 << 10
	// diskStep is the last of the disk's spare room, which counts as the spool's way from its cap to twice that.
	diskStep = 256 << 20

	// What is rationed is dealt out so that, at the rate of the moment, it would last for horizon.
	horizon = time.Hour
	// leastRation, in bytes a second, keeps a small service moving.
	leastRation = 32 << 10
	// The ration's purse holds so much of its rate.
	rationDepth = 10 * time.Second
	// firstWords is what an opening, a hello and a tip of some pages cost. A session is a newcomer until it
	// has spent that, for freshFor at most.
	firstWords = 64 << 10
	freshFor   = 2 * time.Minute

	// fewUploads bounds what one proof of work can leave in the spool, since a service may keep a record of each upload, however small.
	fewUploads = 16

	// The Known always have one part in reserveShare of the streams' memory, and of the pool, to themselves.
	reserveShare = 4
	// Past the streams' budget or the spool's cap, what a session may hold of chat is halved for each
	// further eighth, down to one packet's worth.
	mostHalvings = 6
	// One session's bulk answers may take one part in answersShare of an empty spool.
	answersShare = 32
)

// A purse is what all strangers together may spend now. The more that one has had, the fuller it must be,
// so those who have had least go first.
type purse struct {
	short       bool // if not, it holds nobody back
	left, depth int64
}

func (p *purse) refill(elapsed, depth time.Duration, rate float64, short bool) {
	p.depth = int64(rate * depth.Seconds())
	p.left = min(p.left+int64(rate*min(elapsed, depth).Seconds()), p.depth)
	if !p.short {
		p.left = p.depth
	}
	p.short = short
}

// spend forgives a debt beyond the purse's depth, so that nobody waits long for one who has gone.
func (p *purse) spend(cost int64) { p.left = max(p.left-cost, -p.depth) }

// spare returns what a session may have of the purse.
func (p *purse) spare(a *Account) int64 { return p.left - min(a.tab, p.depth/2) }

// Spend counts what a session is about to commit, whatever it is for.
func (m *Machine) Spend(a *Account, keys, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.uploads.all += float64(bytes)
	m.charge(a, int64(keys)*keyCost+int64(bytes))
}

func (m *Machine) charge(a *Account, cost int64) {
	if !a.status.Standing.rationed() {
		return
	}
	if !a.welcome || !m.newcomer(a) {
		m.ration.spend(cost)
	}
	if m.paced(a) {
		m.strain.strangers.spend(cost)
	}
	a.tab += cost
}

func (m *Machine) fresh(a *Account) bool { return m.measuredAt.Sub(a.entered) < m.stretch(freshFor) }

func (m *Machine) newcomer(a *Account) bool { return a.tab < firstWords && m.fresh(a) }

// rationOf returns what a session may add now, if it is rationed at all.
func (m *Machine) rationOf(a *Account) (cost int64, rationed bool) {
	switch {
	case !m.ration.short || !a.status.Standing.rationed():
		return 0, false
	case m.strangersRoom() <= 0 && a.welcome && m.newcomer(a):
		return firstWords/2 - a.tab, true // only returns come in now, and each must be able to say who it is
	case m.strangersRoom() <= 0:
		return 0, true
	case a.welcome && m.newcomer(a):
		return firstWords - a.tab, true
	}
	return m.ration.spare(a), true
}

func (m *Machine) kept() int64 { return m.measured.Keys * keyMemory }

func (m *Machine) streamsBudget() int64 { return max(m.cfg.Memory-m.kept(), m.cfg.Memory/4) }

func (m *Machine) wholePool() int64 { return m.streamsBudget() / 2 }

// spoolEighths returns how full the spool or its disk is, in eighths of the cap.
func (m *Machine) spoolEighths() int64 {
	disk := 2*diskStep - min(m.measured.DiskSpare, 2*diskStep)
	return max(8*m.measured.Spool/m.measured.Cap, 8*disk/diskStep)
}

func (m *Machine) indexIsShort() bool { return m.kept() >= m.cfg.Memory*3/4 }

// strangersRoom returns the cost that would use up the strangers' part of some budget.
func (m *Machine) strangersRoom() int64 {
	keys := (m.cfg.Memory - m.kept()) / keyMemory
	return min(keys*keyCost, m.measured.Cap*15/8-m.measured.Spool, m.measured.DiskSpare-diskStep/8)
}

// roomRate returns what the cell's strangers may add in a second. Its newcomers have as much again.
func (m *Machine) roomRate() float64 {
	return max(float64(m.strangersRoom())/horizon.Seconds()/2, leastRation)
}

func (m *Machine) brimming() bool { return m.spoolEighths() >= 16 || m.kept() >= m.cfg.Memory*9/8 }

func (m *Machine) hasUploadedEnough(a *Account) bool {
	return a.status.Standing.rationed() && a.status.Uploads >= fewUploads && (m.spoolEighths() >= 2 || m.kept() >= m.cfg.Memory/4)
}

// Room returns what a session may take now.
func (m *Machine) Room(a *Account) stream.Room {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.brimming() || a.status.Standing == Unwanted {
		return stream.Room{Bulk: stream.NoBulk, Chat: stream.NoChat, Few: true}
	}
	budget := m.streamsBudget()
	memory := m.memory
	spool := m.spoolEighths()
	full := m.measured.Full
	scarce := m.grants.scarce() || m.uploads.narrow() || m.grants.paused
	if a.status.Standing == Known {
		memory = min(memory, reserveShare*m.knownMemory)
		spool -= 4
		full = spool >= 8
	}
	ration, rationed := m.rationOf(a)

	room := stream.Room{Bulk: stream.Spare, Chat: stream.AnyChat, SavedOnly: memory < budget}
	room.Few = memory >= budget || memory >= budget/2 && a.status.Standing.rationed()
	switch {
	case spool >= 10 || memory >= budget*3/2: // only pieces that overlap take more than was granted, and this drops them
		room.Bulk = stream.NoBulk
	case full || m.hasUploadedEnough(a):
		room.Bulk = stream.Begun
	case memory >= budget/2 || scarce || rationed:
		room.Bulk = stream.Granted
	}
	switch {
	case rationed && ration <= 0:
		room.Chat = stream.NoChat
	case memory >= budget || full:
		eighthsOver := max(8*memory/budget, spool, 8) - 8
		room.Chat = limits.InteractiveWindow >> min(eighthsOver, mostHalvings)
	}
	return room
}

// AnswersRoom returns how many bulk bytes of the service's one session may hold. It falls with the
// square of what the spool has left, so that no number of sources that do not read can fill it.
func (m *Machine) AnswersRoom() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	left := float64(max(m.measured.Cap-max(m.measured.Spool, m.buffered), 0))
	return int64(left * left / float64(m.measured.Cap) / answersShare)
}

// KeepsCopies reports whether sessions may keep saved bytes in memory.
func (m *Machine) KeepsCopies() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.memory < m.streamsBudget()/4
}
