package archiver

// When every node restarts at once, as a lone one always does, no running node can vouch for the others. Each machine's memory still can,
// since no snapshot of a disk takes that back. It says how far the spool had got, and when the lease was last cleared.

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"time"

	"example.org/wick/internal/base/volatile"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
)

type memory struct {
	History archivelog.History
	Time    time.Time
	Ago     time.Duration // since the lease was last cleared
	Checked bool          // the node had started under [archivelog.ShortBreak] before, with every archive's answer
}

func memoryName(cfg replica.Config) string {
	dir, _ := filepath.Abs(cfg.Dir) // the history is what tells spools apart
	return cfg.Address + " " + dir
}

// remember has the lease note that it is cleared, and passes that on to the node's next process.
func (a *Archiver) remember(h archivelog.History) {
	m := memory{History: h, Time: time.Now(), Checked: archivelog.Between(a.checked, time.Now()) < archivelog.ShortBreak}
	a.lease.with(func(held *archivelog.Lease, heardSince time.Time) {
		held.Note(m.Time, heardSince)
		m.Ago = min(archivelog.Between(held.Last, m.Time), archivelog.ShortBreak)
	})
	m.keep(a.cfg)
}

func (m memory) keep(cfg replica.Config) {
	text, _ := json.Marshal(m) // it always encodes
	volatile.Put(memoryName(cfg), text)
}

// rememberRecovery lets a spool that has just been made start without an archive that its operator had to leave out.
func (r *recovery) rememberRecovery() {
	if r.claimed != (archivelog.Era{}) {
		memory{History: r.rules.History(), Time: time.Now()}.keep(r.cfg)
	}
}

// recall returns when the lease was last cleared. It is zero unless that was under [archivelog.ShortBreak] ago,
// and one of a disk's histories has all that the memory does.
func recall(cfg replica.Config, histories ...archivelog.History) (cleared time.Time) {
	m, age, found := memoryOf(cfg, histories...)
	if ago := m.Ago + age; found && ago < archivelog.ShortBreak {
		return time.Now().Add(-ago)
	}
	return time.Time{}
}

// justChecked reports that every archive had passed this disk moments ago, though the lease may not have been cleared yet.
func justChecked(cfg replica.Config, h archivelog.History) bool {
	m, age, found := memoryOf(cfg, h)
	return (found || m.History == archivelog.History{}) && m.Checked && age < archivelog.ShortBreak // a new spool had no beat yet
}

// memoryOf finds the machine's memory only if one of the histories has all that it does.
func memoryOf(cfg replica.Config, histories ...archivelog.History) (m memory, age time.Duration, found bool) {
	text, age := volatile.Get(memoryName(cfg))
	found = json.Unmarshal(text, &m) == nil && slices.ContainsFunc(histories, func(h archivelog.History) bool { return h.Extends(m.History) })
	return m, max(age, time.Since(m.Time)), found
}

// Remembers reports whether this machine vouches for its node's disk, given every record that the disk's log has.
func Remembers(cfg replica.Config, records [][]byte) bool {
	var histories []archivelog.History
	for _, text := range records {
		rec, _ := parseRecord(text) // one that is malformed extends nothing
		histories = append(histories, rec.History)
	}
	return !recall(cfg, histories...).IsZero()
}
