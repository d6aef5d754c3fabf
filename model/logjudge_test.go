package model

import (
	"errors"
	"slices"

	"example.org/wick/internal/service/store/archivelog"
)

// The log's promises.
const (
	neverHad        = "a recovery gives a state that the cell never had"
	undone          = "a recovery lacks a confirmed write"
	documentGone    = "a recovered spool refers to a document that was removed"
	twoConfirm      = "two histories are confirmed"
	refusedInVain   = "a recovery from sound archives is refused"
	rehearsalWrites = "a rehearsal writes"
	noAlarm         = "a survey raises no alarm, though the archive lacks what it confirmed"
	prunedTooMuch   = "an archive is pruned for a snapshot that is damaged"
	notMended       = "after the faults, an archive is not mended"
	notErased       = "after the faults and a snapshot, older objects stay"
	// This one must be broken, or the rules would be safe by never serving.
	neverRestored = "a restored cluster confirms"
)

func (m *logWorld) require(kept bool, promise string) {
	if !kept && m.broken == "" {
		m.broken = promise
	}
}

// An outcome is what a rehearsal gives.
type outcome struct {
	spool, really writes
	err           error
}

func (m *logWorld) rehearse(from [mostArchives]contents) outcome {
	o, known := m.outcomes[from]
	if known {
		return o
	}
	r := restore{Recovery: archivelog.NewRecovery(archivelog.Rehearse, 0), uses: 1<<m.archives - 1}
	for finished := false; !finished && o.err == nil; {
		r.listed = [mostArchives]itemSet{from[0].items, from[1].items}
		finished, o.err = m.plan(&r)
		m.require(r.toClaim == 0, rehearsalWrites)
		finished = finished || r.toClaim != 0
		for r.toRead != "" && o.err == nil {
			var it *item
			it, o.err = m.apply(&r, from)
			if it != nil {
				o.really = it.spool
			}
		}
	}
	o.spool = r.spool
	m.outcomes[from] = o
	return o
}

// judge asks, in every state, what would be recovered if every disk were lost now: from each archive, and from both.
func (m *logWorld) judge(s *logState) {
	for uses := uint8(1); uses < 1<<m.archives; uses++ {
		o := m.rehearse(s.contents(uses))
		m.judgeRefusal(s, uses, o.err)
		if o.err != nil {
			continue
		}
		m.require(o.spool == o.really, neverHad)
		if uses&1 != 0 && !s.archives[0].stale || uses&2 != 0 && !s.archives[1].stale {
			m.require(o.spool.has(s.confirmed), undone)
			m.require(s.documents.has(o.spool.last()), documentGone)
		}
	}
}

func (m *logWorld) judgeRefusal(s *logState, uses uint8, err error) {
	switch {
	case err == nil || errors.Is(err, archivelog.ErrSuperseded):
	case uses&1 != 0 && s.archives[0].faulty || uses&2 != 0 && s.archives[1].faulty:
	case errors.Is(err, archivelog.ErrEmpty) && s.confirmed == 0:
	case errors.Is(err, archivelog.ErrForked) && s.used.copies > 0:
	default:
		m.require(false, refusedInVain)
	}
}

func (m *logWorld) judgeConfirmation(s *logState, l *logLeader, spool writes) {
	m.require(spool.has(s.confirmed) || s.confirmed.has(spool), twoConfirm)
	m.require(!m.wantServed || l.history.Era.Number == 0, neverRestored)
	s.confirmed |= spool
}

// judgeAlarm allows damage, which only reading finds, and a gap beyond the leader's own work, which it has yet to fill.
func (m *logWorld) judgeAlarm(s *logState, n, a int) {
	l := &s.leaders[n]
	if l.writers[a].Trouble() != nil || s.archives[a].damaged != "" {
		return
	}
	o := m.rehearse(s.contents(1 << a))
	confirmed := l.spool.withoutLast(l.history.Last - archivelog.Archived(l.writers[a]))
	m.require(!errors.Is(o.err, archivelog.ErrEmpty) && (o.err != nil || o.spool.has(confirmed)), noAlarm)
}

func (m *logWorld) judgePruning(s *logState, a int, base archivelog.Object) {
	m.require(!slices.ContainsFunc(base.Parts(), func(o archivelog.Object) bool { return m.find(s.archives[a].damaged, o) != 0 }), prunedTooMuch)
}

// heal ends a story: the faults stop, what is on its way lands, and a new leader has a few beats. If a restore was killed
// after its claim, it is run again. Each archive must then be whole by itself, and hold nothing from before its snapshot.
func (m *logWorld) heal(from *logState) (broken string) {
	s := m.try(from)
	if s.used.copies > 0 || m.rehearsals {
		return "" // two histories need an operator
	}
	var sound uint8
	for a := range m.archives {
		archive := &s.archives[a]
		for _, id := range archive.lateToLand {
			archive.items = archive.items.with(id)
		}
		if !archive.faulty {
			sound |= 1 << a
		}
	}
	current := slices.IndexFunc(s.clusters[:s.founded], func(c cluster) bool {
		return !errors.Is(c.history.Check(m.list(s.archives[0].items+s.archives[1].items)), archivelog.ErrSuperseded)
	})
	if current < 0 {
		current = int(s.founded)
		s.restores[0] = restore{Recovery: archivelog.NewRecovery(archivelog.Restore, mostRestores+1), uses: sound, toList: sound}
		for i := 0; s.restores[0].toList|s.restores[0].toClaim != 0; i++ {
			m.restoreStep(s, 0, i%m.archives)
		}
	}
	n := m.elect(s, current)
	for range 4 {
		s.used.periods++
		for a := range m.archives {
			m.tend(s, n, a)
		}
		m.beat(s, n)
	}
	l := &s.leaders[n]
	m.require(s.confirmed == l.spool.withoutLast(1), notMended)
	for a := range m.archives {
		o := m.rehearse(s.contents(1 << a))
		m.require(l.writers[a].Trouble() == nil && o.err == nil && o.spool == s.confirmed, notMended)
		m.require(len(m.list(s.archives[a].items).Objects) == 2, notErased)
	}
	return m.broken
}

func (m *logWorld) tend(s *logState, n, a int) {
	m.survey(s, n, a)
	for lane := range s.leaders[n].uploads[a] {
		m.upload(s, n, a, lane)
		for s.leaders[n].uploads[a][lane] != (upload{}) {
			m.upload(s, n, a, lane)
		}
	}
	m.readBack(s, n, a)
	for _, id := range s.archives[a].doomed {
		s.archives[a].remove(id)
	}
}
