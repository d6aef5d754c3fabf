package main

import (
	"bytes"
	crand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"

	"example.org/wick"
)

// A message is the canary, four bytes of length, and that many random bytes. Random, so that one
// that is written again after a crash is not mistaken for the first.
const (
	canary     = "what-a-source-said"
	headerSize = len(canary) + 4
	bulkSize   = 24 << 10
	ledgerKey  = "ledger/all"
)

// A tally sums up the first N messages in one direction of a stream. Chain hashes them all in
// order, so two tallies are equal only if nothing was lost, repeated, moved or changed.
type tally struct {
	N     int
	Bytes int64
	Chain uint64
}

func (t tally) plus(message []byte) tally {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, t.Chain), message...))
	return tally{t.N + 1, t.Bytes + int64(len(message)), binary.BigEndian.Uint64(sum[:])}
}

// A flow is one end's account of one stream.
type flow struct {
	Bulk   bool  `json:",omitzero"`
	Out    tally `json:",omitzero"`
	In     tally `json:",omitzero"`
	Acked  int64 `json:",omitzero"` // bytes that Wick has called saved by the other end
	Seen   int64 `json:",omitzero"` // bytes that Wick has shown to this end
	Owed   int   `json:",omitzero"` // messages still to write
	Last   bool  `json:",omitzero"` // close this half once nothing is owed
	Closed bool  `json:",omitzero"`
	EOF    bool  `json:",omitzero"`
	Done   bool  `json:",omitzero"` // Wick has forgotten the stream, which means that all was saved
}

// A ledger is one end's account of one session. It is a record of that session, so it is saved
// with the very steps that it counts.
type ledger struct {
	Step   int
	State  wick.State
	Reason string `json:",omitzero"`
	Flows  map[wick.StreamID]flow
}

func parseLedger(b []byte) (l ledger, err error) {
	if b != nil {
		err = json.Unmarshal(b, &l)
	}
	if l.Flows == nil {
		l.Flows = map[wick.StreamID]flow{}
	}
	return l, err
}

// chat returns the session's one interactive stream, if more may be written to it.
func (l *ledger) chat() (wick.StreamID, bool) {
	for id, f := range l.Flows {
		if !f.Bulk {
			return id, !f.Last
		}
	}
	return 0, false
}

// say adds n messages to the chat.
func (l *ledger) say(n int) {
	if id, ok := l.chat(); ok {
		f := l.Flows[id]
		f.Owed += n
		l.Flows[id] = f
	}
}

// send opens a bulk stream of up to most messages, unless there is one under way from this end.
func (l *ledger) send(tx *wick.Tx, most int) {
	for _, f := range l.Flows {
		if f.Bulk && !f.Done && f.Out.N+f.Owed > 0 {
			return
		}
	}
	if id, err := tx.Open(wick.Bulk); err == nil {
		l.Flows[id] = flow{Bulk: true, Owed: 1 + rand.IntN(most), Last: true}
	}
}

// A clerk keeps the ledgers of one end.
type clerk struct {
	*recorder
	end end
}

func (c clerk) handle(tx *wick.Tx) error { return c.step(tx, func(*ledger) {}) }

// step lets act change the ledger, moves every stream on, and saves the ledger if it has changed.
func (c clerk) step(tx *wick.Tx, act func(*ledger)) error {
	before, err := parseLedger(tx.Get(ledgerKey))
	if err != nil {
		return err
	}
	if tx.Err() != nil { // the ledger could not be read, which is not the same as its being empty
		return tx.Err()
	}
	l := before
	session := tx.Session().ID().String()
	l.Flows = maps.Clone(before.Flows)
	status := tx.Status()
	l.State = status.State
	l.Reason = status.Reason
	if l.State == wick.Open {
		act(&l)
	}
	for _, s := range tx.Status().Streams {
		l.Flows[s.ID] = c.advance(tx, session, l.State, l.Flows[s.ID], s)
	}
	changed := ledger{Step: l.Step + 1, State: l.State, Reason: l.Reason, Flows: map[wick.StreamID]flow{}}
	for id, f := range l.Flows {
		if _, ok := tx.Stream(id); !ok && l.State == wick.Open {
			f.Done = true
			f.Acked = f.Out.Bytes
			l.Flows[id] = f
		}
		if f != before.Flows[id] {
			changed.Flows[id] = f
		}
	}
	if len(changed.Flows) == 0 && l.State == before.State {
		return nil
	}
	l.Step++
	b, err := json.Marshal(l)
	tx.Put(ledgerKey, b)
	tx.OnSaved(func() { c.write(line{Kind: saved, Session: session, Ledger: &changed}) })
	return err
}

// advance takes what has come on a stream, and writes what is owed.
func (c clerk) advance(tx *wick.Tx, session string, state wick.State, f flow, s wick.StreamStatus) flow {
	tear := func(format string, args ...any) flow {
		c.write(line{Kind: torn, Session: session, Stream: s.ID, Text: fmt.Sprintf(format, args...)})
		return f
	}
	unread := tx.Peek(s.ID)
	switch {
	case state == wick.Failed:
		return f
	case s.Written != f.Out.Bytes || s.Released != f.In.Bytes || s.Received < f.Seen || s.Saved > s.Written:
		return tear("Wick says %+v, and the ledger %+v", s, f)
	case s.Reset || s.Refused:
		return tear("it was reset or refused, and neither end asked for that: %+v", s)
	}
	f.Bulk = s.Class == wick.Bulk
	f.Seen = s.Received
	f.Acked = max(f.Acked, s.Saved)

	// Bulk bytes are often left where they are, so that Wick must keep them across crashes too.
	if !f.Bulk || s.EOF || state != wick.Open || rand.IntN(4) == 0 {
		in := f.In
		owed := f.Owed
		size := 0
		for ; len(unread) >= headerSize; unread = unread[size:] {
			if !bytes.HasPrefix(unread, []byte(canary)) {
				return tear("no message starts at byte %d", in.Bytes)
			}
			size = headerSize + int(binary.BigEndian.Uint32(unread[len(canary):]))
			if size > len(unread) {
				break
			}
			in = in.plus(unread[:size])
			if c.end == serviceEnd && !f.Bulk {
				owed++
			}
		}
		if in == f.In || tx.Release(s.ID, int(in.Bytes-f.In.Bytes)) == nil {
			f.In = in
			f.Owed = owed
		}
	}
	if s.EOF && f.In.Bytes == s.Received {
		f.EOF = true
		f.Last = true
	}

	for ; f.Owed > 0 && state == wick.Open; f.Owed-- {
		message := newMessage(f.Bulk)
		if _, err := tx.Write(s.ID, message); err != nil {
			return f // there will be news when there is room
		}
		f.Out = f.Out.plus(message)
		c.write(line{Kind: tried, Session: session, Stream: s.ID, Tally: &f.Out})
	}
	if f.Last && !f.Closed && state == wick.Open {
		f.Closed = tx.CloseWrite(s.ID) == nil
	}
	return f
}

// newMessage returns one that mostly fits a packet, and otherwise takes several.
func newMessage(bulk bool) []byte {
	size := rand.IntN(600)
	if bulk || rand.IntN(10) == 0 {
		size = rand.IntN(bulkSize)
	}
	b := make([]byte, headerSize+size)
	copy(b, canary)
	binary.BigEndian.PutUint32(b[len(canary):], uint32(size))
	crand.Read(b[headerSize:])
	return b
}
