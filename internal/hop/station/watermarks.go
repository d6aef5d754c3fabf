package station

// This file is both ends of the links that carry watermarks: see that package.

import (
	"time"

	"example.org/wick/internal/hop/watermark"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/sphinx"
)

// Watermarks is an intake node's part. Its methods are called on the mixer's goroutine.
type Watermarks interface {
	// Mark returns the watermark that is to go ahead of the packets that leave now, if the node has committed anything.
	Mark() (mark watermark.Mark, ok bool)
	// Recorded takes what a relay remembers, each time that a link to it opens.
	Recorded(relay sphinx.NodeID, r watermark.Record)
	// Withheld reports whether a relay must be sent nothing yet. A mark of a spool that has gone back would refuse the later one.
	Withheld(relay sphinx.NodeID) bool
}

type cellName struct {
	service [32]byte
	number  uint8
}

// BlockLifetime is longer than any reply block works, since its relays' keys do not outlast the next epoch.
func (s *Station) BlockLifetime() time.Duration { return 3 * s.Network().KeyLifetime }

// memoryOf returns what this relay remembers of a peer's cell, or nil if the peer is no intake node.
func (s *Station) memoryOf(key link.Key) *watermark.Memory {
	peer, known := s.agent.View().Lookup(key)
	if !known || peer.Tier != directory.IntakeTier {
		return nil
	}
	cell := cellName{peer.Service, peer.Cell}
	if s.memories[cell] == nil {
		s.memories[cell] = new(watermark.Memory)
	}
	return s.memories[cell]
}

// handBackMarks begins a link from an intake node.
func (in *inlink) handBackMarks() {
	in.memory = in.station.memoryOf(in.conn.Peer())
	in.marked = in.memory != nil && in.conn.Watermarks()
	if in.marked {
		in.conn.Send(watermark.FrameRecord, in.memory.Record(time.Now()).Bytes()) // if it fails, so does the link
	}
}

// witness looks at a frame from an intake node, and reports whether it was a watermark.
func (in *inlink) witness(kind link.Kind, body []byte) (taken bool) {
	taken = in.marked && kind == watermark.FrameMark && len(body) == watermark.Size
	switch {
	case taken:
		in.memory.Note(watermark.Mark(body), time.Now().Add(in.station.BlockLifetime()))
	case in.memory != nil && !in.marked: // the node is of an earlier release
		in.memory.Miss(time.Now().Add(in.station.BlockLifetime()))
	}
	return taken
}

// awaitRecord begins a link to a relay. One of an earlier release will send no record, and has nothing to remember by.
func (o *outlink) awaitRecord() {
	own := o.station.role.Watermarks
	o.marked = own != nil && o.conn.Watermarks()
	if own != nil && !o.marked {
		own.Recorded(o.peer.ID, watermark.Record{})
	}
}

func (o *outlink) Receive(kind link.Kind, body []byte) error {
	record, ok := watermark.ParseRecord(body)
	if !o.marked || kind != watermark.FrameRecord || !ok {
		return errUnexpected
	}
	o.station.role.Watermarks.Recorded(o.peer.ID, record)
	o.sendWaiting()
	return nil
}

// ready reports whether the link may carry packets.
func (o *outlink) ready() bool {
	return o.conn != nil && !(o.marked && o.station.role.Watermarks.Withheld(o.peer.ID))
}

// queueMark goes before packets are queued. If it fails, they must not be.
func (o *outlink) queueMark() error {
	if !o.marked {
		return nil
	}
	mark, ok := o.station.role.Watermarks.Mark()
	if !ok {
		return nil
	}
	return o.conn.Queue(watermark.FrameMark, mark[:])
}
