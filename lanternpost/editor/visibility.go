package editor

// The index is a moment behind the desks, and after a start far more. So it may have a conversation or a document that
// no longer exists for this editor. Before the program shows anything from the index, it asks for all changes up to now.
// What it then finds that it lacks joins the backlog, so that the request can wait for it.
// It does not ask about the rows that it means to show, since that would tell a desk what a search has found.

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
)

// visibilityTime is how long one request goes on asking for further changes. What is then still in doubt is left out.
const visibilityTime = 400 * time.Millisecond

// A register has the desks' latest word on each conversation, by cell: how many of its documents are deleted, or absent.
type register map[wick.Cell]map[lanternpost.ID]int32

// absent says that a conversation is deleted, or closed to the editor.
const absent = -1

func (r register) set(c filing.Changed) {
	if r[c.Cell] == nil {
		r[c.Cell] = map[lanternpost.ID]int32{}
	}
	if c.Stamp == 0 {
		c.Shredded = absent
	}
	r[c.Cell][c.ID] = c.Shredded
}

// A visibility says which rows one request may show.
type visibility struct {
	earlierMu *sync.RWMutex
	// earlier is what the program had followed. It counts only for the current cells, whose changes since are all in recent.
	earlier, recent register
	current         []wick.Cell
	silent          []int
	// incomplete says that a row may have been left out that exists, though its cell answers.
	incomplete bool
}

func (p *Program) visibility(ctx context.Context) (*visibility, error) {
	f := &p.followed
	f.mu.RLock()
	cursor := f.cursor
	v := &visibility{earlierMu: &f.mu, earlier: f.words, recent: register{}}
	f.mu.RUnlock()
	for deadline := time.Now().Add(visibilityTime); ; {
		changes, err := p.desks.ChangesNow(ctx, cursor)
		if err != nil {
			return nil, err
		}
		cursor = changes.Cursor
		v.take(changes)
		for _, c := range changes.Changed {
			if c.Stamp != 0 && stale(p.index.Row(c.ID), c) {
				p.backlog.addSince(filing.Place{Active: c.Active, ID: c.ID}, time.Now())
			}
		}
		if !changes.More || time.Now().After(deadline) {
			return v, nil
		}
	}
}

func (v *visibility) take(changes filing.Changes) {
	if changes.Begins {
		v.earlier = nil
		v.recent = register{}
	}
	for _, c := range changes.Changed {
		v.recent.set(c)
	}
	v.current = changes.Current
	v.silent = changes.Silent
	v.incomplete = changes.More
}

// shows is false for a row that still has a deleted document, until that has been fetched again.
func (v *visibility) shows(row *folder.Row) bool {
	shredded := v.wordOn(row.ID)
	if shredded > row.Shredded {
		v.incomplete = true
		return false
	}
	return shredded != absent
}

// wordOn looks in every cell, since two may have one ID for a moment.
func (v *visibility) wordOn(id lanternpost.ID) int32 {
	for _, words := range v.recent {
		if word, named := words[id]; named && word != absent {
			return word
		}
	}
	v.earlierMu.RLock()
	defer v.earlierMu.RUnlock()
	for _, cell := range v.current {
		if word, named := v.earlier[cell][id]; named && v.recent[cell][id] != absent {
			return word
		}
	}
	return absent
}

// denies reports that the desks have said that a conversation is gone. A cell that is silent, or behind, has said nothing.
func (v *visibility) denies(id lanternpost.ID) bool {
	return len(v.current) > 0 && len(v.silent) == 0 && !v.incomplete && v.wordOn(id) == absent
}

// allIn reports whether the index has every conversation that was named lately.
func (v *visibility) allIn(index *folder.Index) bool {
	for _, words := range v.recent {
		for id, word := range words {
			if word != absent && index.Row(id) == nil {
				return false
			}
		}
	}
	return true
}

// silence returns the cells whose rows are left out, with some others that are silent.
func (v *visibility) silence(others filing.Silence) filing.Silence {
	for _, cell := range v.silent {
		others = append(others, wick.Cell(cell))
	}
	slices.Sort(others)
	return slices.Compact(others)
}
