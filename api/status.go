package api

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
)

// A SessionID names a session, and is the same at both ends. It says which cell and shard hold
// the session, and nothing about the source.
type SessionID [16]byte

// ParseSessionID reads an ID as [SessionID.String] writes it.
func ParseSessionID(s string) (SessionID, error) {
	raw, err := hex.DecodeString(s)
	if err != nil || len(raw) != len(SessionID{}) {
		return SessionID{}, errors.New("a session's ID is 32 hexadecimal digits")
	}
	return SessionID(raw), nil
}

func (id SessionID) String() string { return hex.EncodeToString(id[:]) }

// A Cell is the number of one of the independent clusters that serve an address. Most services
// have only cell 0. A session opens in one cell, and stays there.
type Cell uint8

// Cell returns the cell that holds the session.
func (id SessionID) Cell() Cell { return Cell(session.ID(id).Cell()) }

// A Shard is one of the parts of a cell. All the sessions of a shard are served by one node at a time.
type Shard uint8

// Shards is how many each cell has.
const Shards = limits.Shards

// Shard returns the shard that holds the session.
func (id SessionID) Shard() Shard { return Shard(session.ID(id).Shard()) }

// A StreamID names a stream within its session. It is the same at both ends, survives crashes,
// and is never used again.
type StreamID uint32

// BulkWindow is the most bytes of a bulk stream that can be on their way.
const BulkWindow = limits.BulkWindow

// A Class says how a stream shares the session's packets.
type Class uint8

const (
	// Interactive streams go first.
	Interactive Class = iota
	// Bulk streams yield to interactive ones, and wait when the intake is short of room.
	Bulk
)

// A State is a stage in a session's life.
type State uint8

const (
	Opening State = iota // the service has not answered yet
	Open
	Ending // End was called, and what was written, or word of the end, is still being delivered
	Ended
	Failed
)

func stateOf(p driver.Status) State {
	switch {
	case p.Cause > session.Closed:
		return Failed
	case p.Cause == session.Closed && !p.Parting:
		return Ended
	case p.Closing:
		return Ending
	case p.Opening:
		return Opening
	}
	return Open
}

func (s State) String() string {
	return [...]string{"opening", "open", "ending", "ended", "failed"}[min(s, Failed)]
}

// Status is a session at one instant.
type Status struct {
	State State
	// Reason says why the session failed, or why an ended one did not deliver all that was written.
	Reason string
	// Forgotten reports that one end no longer has all of the session. It may have been restored from a backup, so that
	// even what was acknowledged is gone. Or the service may have ended the session so long ago that it cannot say how.
	Forgotten bool
	// Heard is when the other end was last heard from, or zero if not since this end started, or since a source learnt of a restore.
	Heard time.Time
	// Away reports that the other end has been silent for longer than loss explains.
	Away bool
	// CaughtUp reports to a source that the service has said, since this end started, that all it wrote has arrived.
	// Nothing that it has told of since is missing, and it has sent no bytes for two round trips. Time alone can make it true, so poll it.
	CaughtUp bool
	// Gateways is the number of gateways that a source is connected to. The intake never knows.
	Gateways int
	// Stale reports that a source has no recent word from the authorities: they are down, or both
	// its gateways withhold it. The session goes on, but cannot route around relays that fail.
	Stale bool
	// Stranded reports to a source that its session's cell is down, while another of the service's works.
	// The session waits for its own. One that has yet to achieve anything is better replaced.
	Stranded bool
	// NextCell is, to a source that has a gateway, the working cell that follows its session's in a ring. It is the
	// session's own if no other works. Sessions that are each opened in the last one's NextCell visit them all.
	NextCell Cell
	// Era is, at a source, a number that changes when the session's cell is restored from a backup. It is zero while unknown.
	Era uint32
	// Trouble says why a source has been unable to reach the service for some seconds, and what to
	// do about it: wick.ErrProxy or one of the errors beside it. It is nil if no cause is known.
	Trouble error
	// Stock is the number of reply blocks that the intake holds, as far as this end knows.
	Stock int
	// Starved reports that the intake has bytes to send and too few blocks to send them on.
	Starved bool
	// SpoolFull reports, at the intake and to a session with a bulk stream, that the spool is at its
	// cap. Uploads wait for room, so release what can be released, however little.
	SpoolFull bool
	// Revocations is how often the service has revoked its keys, as far as this end knows. A thief
	// may have seen whatever the source sent under a lower count, such as a password.
	Revocations int
	// Streams lists the streams that are not finished, in the order of their IDs.
	Streams []StreamStatus
	// Cuts is what [Status.Delivery] knows of the streams that are finished. Its form may change.
	Cuts string
}

// StreamStatus is a stream at one instant. Its counts are of bytes since the stream's start.
type StreamStatus struct {
	ID    StreamID
	Class Class
	Local bool // opened by this end

	Written     int64 // by this end's application
	Sent        int64 // at least once
	Saved       int64 // on the other end's disk, or handed over: see [Status.Diskless]
	Room        int   // how many more bytes can be written now
	WriteClosed bool

	Received int64 // in order
	Released int64 // by this end's application; Peek starts here
	EOF      bool  // the other end has closed its half, and Received is final

	Refused bool // the other end has stopped reading, so what is not Saved never will be
	Reset   bool // abandoned by either end
}

// A Delivery says how far some written bytes have got.
type Delivery uint8

const (
	DeliveryQueued  Delivery = iota // saved at this end, and about to be sent
	DeliveryStarved                 // waiting for reply blocks
	DeliverySent                    // on the way
	DeliverySaved                   // on the other end's disk
	DeliveryAway                    // waiting for the other end to come back
	DeliveryFailed                  // the other end has refused some, which never arrive
	// DeliveryHandedOver is in place of DeliverySaved for a source with no lasting disk. Its application has taken the bytes.
	DeliveryHandedOver
	// DeliveryUnknown means that they may have arrived or not, and that no more will be known.
	DeliveryUnknown
)

func (d Delivery) String() string {
	return [...]string{"queued", "waiting for reply blocks", "sent", "saved", "away", "failed", "handed over", "unknown"}[min(d, DeliveryUnknown)]
}

// Arrived reports that the bytes are saved or handed over.
func (d Delivery) Arrived() bool { return d == DeliverySaved || d == DeliveryHandedOver }

// Final reports that the bytes are no longer on their way: they have arrived, have failed, or are unknown.
func (d Delivery) Final() bool { return d.Arrived() || d == DeliveryFailed || d == DeliveryUnknown }

// Diskless reports, at the intake, that the source has no lasting disk: see [DeliveryHandedOver].
func (s Status) Diskless() bool { return stream.Cuts(s.Cuts).Diskless() }

// Delivery says how far the first end bytes of a stream have got. For one message, end is what
// [Tx.Write] returned. It answers for a finished stream too, after a crash or the session's end as well. The answer is
// unknown if the session is Forgotten, and may be once 1,000 later streams of the same class and opener have been cut short.
func (s Status) Delivery(id StreamID, end int64) Delivery {
	cuts := stream.Cuts(s.Cuts)
	at := slices.IndexFunc(s.Streams, func(p StreamStatus) bool { return p.ID == id })
	var p StreamStatus
	var acknowledged bool
	if at >= 0 {
		p = s.Streams[at]
		acknowledged = p.Saved >= end
	} else if s.Reason == "" || cuts.Exhaustive() {
		acknowledged = cuts.Spare(stream.ID(id), uint64(end))
	}
	over := at < 0 || s.State >= Ended || p.Reset || p.Refused
	switch {
	case s.Forgotten:
		return DeliveryUnknown
	case acknowledged && s.Diskless():
		return DeliveryHandedOver
	case acknowledged:
		return DeliverySaved
	case over && cuts.Dropped(stream.ID(id), uint64(end)):
		return DeliveryFailed
	case over:
		return DeliveryUnknown
	case s.Away:
		return DeliveryAway
	case p.Sent >= end:
		return DeliverySent
	case s.Starved:
		return DeliveryStarved
	}
	return DeliveryQueued
}
