// Package readers keeps the readers that one intake node serves. It has no clock, goroutine or I/O.
//
// A reader's next packet brings all that is needed to take it up again, so the [Table] is only a cache. It promises
// to stay within its memory, and that no reader is refused or ended for that.
package readers

import (
	"container/heap"
	"container/list"
	"crypto/hpke"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/supply"
)

const (
	// ForgetAfter is how long a silent reader is kept: some ten probes.
	ForgetAfter = 7 * time.Minute
	// One that dozes is kept for forgetSlots longer. Loss empties those for one in a hundred, which its ticket then brings back.
	forgetSlots = 7
	// The last part in overflowShare of the memory goes to newcomers in turn. So a flood pushes out only those who came during it.
	overflowShare = 8
	// entrySize is about what the Table adds to a reader's own memory.
	entrySize = 200
)

// Config is what a Table is made of.
type Config struct {
	Protocol *session.ReaderConfig
	Memory   int // bytes
	// QuietSlot is the network's, or zero.
	QuietSlot time.Duration
	// Send is to send replies, once hold has passed.
	Send func(replies []session.Reply, hold time.Duration)
}

// A Table is not safe for concurrent use.
type Table struct {
	config   Config
	entries  map[session.ID]*entry
	due      schedule
	overflow list.List // of the entries that came when memory was short, the oldest first
	counts   Counts
}

// Counts are a Table's totals.
type Counts struct {
	Readers, Memory int
	Evicted         int64 // for lack of memory
}

type entry struct {
	id       session.ID
	reader   *session.Reader
	heard    time.Time
	dueAt    time.Time
	place    int // in the schedule
	memory   int
	overflow *list.Element
}

// New returns an empty Table.
func New(config Config) *Table { return &Table{config: config, entries: map[session.ID]*entry{}} }

// Counts returns the totals.
func (t *Table) Counts() Counts { return t.counts }

// Receive takes a packet if that is cheap, and reports whether it was. If not, the packet is for Open.
func (t *Table) Receive(now time.Time, net supply.Network, p *session.ReaderPacket) bool {
	e := t.entries[p.ID]
	if e == nil || !e.reader.Receive(now, net, p) {
		return false
	}
	e.heard = now
	t.flush(now, net, e)
	return true
}

// Open takes a packet that needs the service's handshake key.
func (t *Table) Open(now time.Time, net supply.Network, service hpke.PrivateKey, p *session.ReaderPacket) error {
	var known *session.Reader
	e := t.entries[p.ID]
	if e != nil {
		known = e.reader
	}
	reader, err := session.OpenReader(now, net, t.config.Protocol, service, p, known)
	if err != nil {
		return err
	}
	if e == nil {
		e = t.add(p.ID)
	}
	e.reader = reader
	e.heard = now
	t.flush(now, net, e)
	return nil
}

func (t *Table) add(id session.ID) *entry {
	e := &entry{id: id}
	t.entries[id] = e
	heap.Push(&t.due, e)
	t.counts.Readers++
	if t.counts.Memory > t.config.Memory-t.config.Memory/overflowShare {
		e.overflow = t.overflow.PushBack(e)
	}
	return e
}

func (t *Table) remove(e *entry) {
	delete(t.entries, e.id)
	heap.Remove(&t.due, e.place)
	if e.overflow != nil {
		t.overflow.Remove(e.overflow)
	}
	t.counts.Readers--
	t.counts.Memory -= e.memory
}

// Deadline returns when Advance next has something to do, or zero.
func (t *Table) Deadline() time.Time {
	if len(t.due) == 0 {
		return time.Time{}
	}
	return t.due[0].dueAt
}

// Advance serves one reader that is due, and reports whether there was any.
func (t *Table) Advance(now time.Time, net supply.Network) bool {
	due := when.Due(t.Deadline(), now)
	if due {
		t.flush(now, net, t.due[0])
	}
	return due
}

// Keep drops the readers that are no longer this node's.
func (t *Table) Keep(own func(session.ID) bool) {
	for id, e := range t.entries {
		if !own(id) {
			t.remove(e)
		}
	}
}

func (t *Table) flush(now time.Time, net supply.Network, e *entry) {
	replies, hold := e.reader.Flush(now, net)
	if len(replies) > 0 {
		t.config.Send(replies, hold)
	}
	forgetAt := e.heard.Add(ForgetAfter + forgetSlots*t.config.QuietSlot)
	if e.reader.Finished(now) || when.Due(forgetAt, now) {
		t.remove(e)
		return
	}
	e.dueAt = when.Earliest(e.reader.Deadline(now, net), forgetAt)
	heap.Fix(&t.due, e.place)
	memory := entrySize + e.reader.Memory()
	t.counts.Memory += memory - e.memory
	e.memory = memory
	t.makeRoom(e)
}

// makeRoom brings the table back within its memory, after one entry has grown.
func (t *Table) makeRoom(grown *entry) {
	for t.counts.Memory > t.config.Memory {
		leaver := grown
		if oldest := t.overflow.Front(); oldest != nil {
			leaver = oldest.Value.(*entry)
		}
		t.remove(leaver)
		t.counts.Evicted++
	}
}

// A schedule is a heap, with the entry that is due first on top.
type schedule []*entry

func (s schedule) Len() int           { return len(s) }
func (s schedule) Less(i, j int) bool { return s[i].dueAt.Before(s[j].dueAt) }

func (s schedule) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].place = i
	s[j].place = j
}

func (s *schedule) Push(e any) {
	e.(*entry).place = len(*s)
	*s = append(*s, e.(*entry))
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	e := (*s)[last]
	(*s)[last] = nil
	*s = (*s)[:last]
	return e
}
