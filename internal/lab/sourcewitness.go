package lab

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/internal/lab/record"
)

// goneGrace is how long a block stays live after its source has learned that
// the intake no longer holds it.
const goneGrace = time.Minute

// A sourceWitness follows the blocks of one life of one source. It keeps its
// own account of which are live, so that a source that forgets one is caught.
type sourceWitness struct {
	*process
	name  string
	began time.Time

	mu     sync.Mutex
	id     wick.SessionID // the latest: a handshake that starts afresh has a new one
	blocks []issuedBlock  // those that have brought no reply, by ID
}

// An issuedBlock is small, since a quiet source has hundreds that are live.
type issuedBlock struct {
	id    wick.BlockID
	label uint64 // its start
	route [4]uint16
	holds uint32 // microseconds
	at    age
	until age  // it is live
	told  bool // the record has its route
}

// An age is the milliseconds since a witness began.
type age int32

func (w *sourceWitness) age(t time.Time) age {
	return age(min(t.Sub(w.began).Milliseconds(), math.MaxInt32))
}

func (p *process) witnessSource(name string) *sourceWitness {
	return &sourceWitness{process: p, name: name, began: time.Now()}
}

func (w *sourceWitness) trace() *wick.Trace {
	return &wick.Trace{
		Issued:      w.issued,
		Arrived:     w.arrived,
		Gone:        w.gone,
		Credentials: func(_ wick.SessionID, bytes int) { w.meter.Add(record.Sample{CredentialBytesMax: bytes}) },
		Sent:        w.countSent,
	}
}

func (p *process) countSent(_ wick.SessionID, cover bool) {
	s := record.Sample{Forward: 1}
	if cover {
		s.Cover = 1
	}
	p.meter.Add(s)
}

func labelKey(label [16]byte) uint64 { return binary.BigEndian.Uint64(label[:]) }

func (w *sourceWitness) find(id wick.BlockID) (at int, found bool) {
	return slices.BinarySearchFunc(w.blocks, id, func(b issuedBlock, id wick.BlockID) int { return cmp.Compare(b.id, id) })
}

func (w *sourceWitness) issued(id wick.SessionID, b wick.IssuedBlock) {
	w.meter.Add(record.Sample{Issued: 1})
	w.mu.Lock()
	defer w.mu.Unlock()
	if id != w.id {
		w.id = id
		w.writer.Write(namedEvent(w.name, id))
	}
	now := w.age(time.Now())
	if len(w.blocks) == cap(w.blocks) {
		live := slices.DeleteFunc(w.blocks, func(b issuedBlock) bool { return b.until < now })
		w.blocks = append(make([]issuedBlock, 0, len(live)*5/4+16), live...) // append alone would double it
	}
	holds := b.Holds[0] + b.Holds[1] + b.Holds[2]
	block := issuedBlock{id: b.ID, label: labelKey(b.Label), route: b.Route, holds: uint32(holds.Microseconds()), at: now, until: w.age(b.Expiry)}
	at, _ := w.find(b.ID)
	w.blocks = slices.Insert(w.blocks, at, block)
}

func namedEvent(session string, id wick.SessionID) record.Event {
	return record.Event{Ev: record.Named, Session: session, ID: id.String(), Cell: int(id.Cell())}
}

func (w *sourceWitness) arrived(_ wick.SessionID, a wick.Arrival) {
	w.mu.Lock()
	defer w.mu.Unlock()
	block, issued := w.take(labelKey(a.Label))
	if a.Opened {
		w.writer.Write(record.Event{Ev: record.Opened, Session: w.name, Block: blockName(a.ID), Holds: int64(block.holds)})
	} else if issued && block.until >= w.age(time.Now()) {
		w.writer.Write(record.Event{Ev: record.Unopened, Session: w.name, Block: blockName(block.id), Live: true})
	}
}

// take removes the block that has a label.
func (w *sourceWitness) take(label uint64) (block issuedBlock, found bool) {
	for i, b := range slices.Backward(w.blocks) {
		if b.label == label {
			w.blocks = slices.Delete(w.blocks, i, i+1)
			return b, true
		}
	}
	return block, false
}

func (w *sourceWitness) gone(_ wick.SessionID, ids []wick.BlockID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	until := w.age(time.Now().Add(goneGrace))
	for _, id := range ids {
		if at, found := w.find(id); found {
			w.blocks[at].until = min(w.blocks[at].until, until)
		}
	}
}

// tellRoutes writes the paths of the blocks that have not been opened, each once. For
// every source that would be most of the record, so it is for one whose reply came late.
func (w *sourceWitness) tellRoutes(names map[uint16]string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var lines []record.Event
	for i, b := range w.blocks {
		if b.told {
			continue
		}
		at := w.began.Add(time.Duration(b.at) * time.Millisecond)
		e := record.Event{Ev: record.Routed, T: at.UnixMicro(), Session: w.name, Block: blockName(b.id)}
		for _, hop := range b.route {
			e.Nodes = append(e.Nodes, names[hop])
		}
		lines = append(lines, e)
		w.blocks[i].told = true
	}
	if len(lines) > 0 {
		w.writer.Write(lines...)
	}
}
