package main

// What a hostile desk does to a conversation. Each trick is played on a source's program and on an editor's.

import (
	"slices"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// A filed entry is as a desk gives it to an editors' program.
type filed struct {
	Entry      lanternpost.Entry
	ID, Refers lanternpost.EntryID `json:",omitempty"`
	Format     lanternpost.Format  `json:",omitempty"`
	Delivery   wick.Delivery       `json:",omitempty"`
}

// A history is a conversation in a desk's hands.
type history struct {
	entries []filed
	// theirs is the kind that the victim's other side writes, and own the victim's.
	theirs, own lanternpost.Kind
	// foreign is of their kind, from another conversation. forged is of that kind too, soundly sealed to the victim and signed by the desk.
	foreign, forged filed
}

// nth returns the index of one of a kind's entries, counting from 1.
func (h *history) nth(kind lanternpost.Kind, n int) int {
	return slices.IndexFunc(h.entries, func(e filed) bool {
		if e.Entry.Kind == kind {
			n--
		}
		return n == 0
	})
}

// target is an entry that later ones follow.
func (h *history) target() *filed { return &h.entries[h.nth(h.theirs, 2)] }

func (h *history) drop(i int) { h.entries = slices.Delete(h.entries, i, i+1) }

func (h *history) add(e filed) { h.entries = append(h.entries, e) }

func renamed(e filed) filed {
	e.ID ^= 1 << 20
	return e
}

func stripped(e filed) filed {
	e.Format = lanternpost.Plain
	e.Entry.Text = []byte("the desk wrote this")
	return e
}

func tombstone(e filed) filed {
	e.Entry.Kind = lanternpost.Upload
	e.Entry.Text = nil
	e.Entry.Document = &lanternpost.Document{Verdict: lanternpost.Verified, Deleted: true}
	return e
}

const honestly = "honestly"

// A trick may cost the victim so many entries.
type trick struct {
	name  string
	costs int
	play  func(*history)
}

var tricks = []trick{
	{honestly, 0, func(*history) {}},
	{"flip a bit", 1, func(h *history) {
		body := slices.Clone(h.target().Entry.Text)
		body[len(body)-100] ^= 1
		h.target().Entry.Text = body
	}},
	{"cut a body short", 1, func(h *history) { h.target().Entry.Text = h.target().Entry.Text[:100] }},
	{"forge", 0, func(h *history) { h.add(h.forged) }},
	{"swap", 1, func(h *history) { *h.target() = h.foreign }},
	{"add another's", 0, func(h *history) { h.add(h.foreign) }},
	{"replay", 0, func(h *history) { h.add(*h.target()) }},
	{"replay under another ID", 0, func(h *history) { h.add(renamed(*h.target())) }},
	{"reflect", 1, func(h *history) { h.entries[h.nth(h.own, 2)].Entry.Kind = h.theirs }},
	{"reorder", 0, func(h *history) {
		first := &h.entries[h.nth(h.theirs, 1)]
		second := h.target()
		*first, *second = *second, *first
	}},
	{"drop", 1, func(h *history) { h.drop(h.nth(h.theirs, 2)) }},
	{"drop the first", 1, func(h *history) { h.drop(0) }},
	{"drop behind a tombstone", 1, func(h *history) {
		message := &h.entries[h.nth(lanternpost.FromSource, 2)]
		*message = tombstone(*message)
	}},
	{"drop before a deleted document", 2, func(h *history) {
		at := h.nth(lanternpost.Upload, 1)
		h.entries[at] = tombstone(h.entries[at])
		h.drop(at - 1)
	}},
	{"drop a restriction", 0, func(h *history) { h.drop(h.nth(lanternpost.Audience, 1)) }},
	{"strip", 1, func(h *history) { *h.target() = stripped(*h.target()) }},
	{"add plain text", 0, func(h *history) { h.add(stripped(renamed(*h.target()))) }},
	{"begin with plain text", 0, func(h *history) { h.entries = slices.Insert(h.entries, 0, stripped(renamed(*h.target()))) }},
	{"swap a document", 1, func(h *history) {
		entry := &h.entries[h.nth(lanternpost.Upload, 1)].Entry
		entry.Document = new(*entry.Document)
		entry.Document.Hash[0] ^= 1
	}},
}

// takeBack is only for a victim that has seen the end. To any other it looks like silence.
var takeBack = trick{"take the end back", 2, func(h *history) { h.entries = h.entries[:len(h.entries)-2] }}
