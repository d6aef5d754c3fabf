package api

import (
	"time"
)

// A BlockID names a reply block within its session, for ever, and is the same at both ends.
type BlockID uint64

// A Trace is told what happens to blocks and packets, for measurement. Any hook may be nil. Hooks
// are called in order for one session and concurrently for different ones. They must be quick,
// must not use the session, and must not keep the slices that they are given.
//
// A session's ID can change while it is still opening: a source that has to start its handshake over
// takes a new one. A block issued before that has the old ID at the intake, and the new one in any
// later hook at the source.
//
// What a source's hooks are told would undo its anonymity: never record it outside a laboratory.
type Trace struct {
	// At the source.

	// Dialled: a Dial is beginning, and has the keys of no earlier block. One Trace may serve several in turn.
	Dialled func()
	// Issued: a block has been made for the intake.
	Issued func(SessionID, IssuedBlock)
	// Arrived: a reply has come, whether or not it could be opened.
	Arrived func(SessionID, Arrival)
	// Gone: the source has learned that the intake no longer holds these blocks.
	Gone func(SessionID, []BlockID)
	// Credentials: the memory held for opening replies has reached a new peak.
	Credentials func(id SessionID, bytes int)
	// Sent: a packet has been handed to a gateway.
	Sent func(id SessionID, cover bool)

	// At the intake.

	// Stocked: these blocks have joined the stock.
	Stocked func(SessionID, []BlockID)
	// Discarded: these blocks have left the stock unspent.
	Discarded func(SessionID, []BlockID)
	// Spent: a reply is about to leave on this block.
	Spent func(SessionID, BlockID, Purpose)
	// Starved: the bytes of a stream before end, as far as they are unsent, have had to wait for a block.
	Starved func(id SessionID, stream StreamID, end int64)
	// Dry: something is owed, a repair perhaps, and there is no block for it. It repeats while that lasts.
	Dry func(SessionID)
}

// An IssuedBlock is what only the source knows of a block.
type IssuedBlock struct {
	ID     BlockID
	Label  [16]byte         // what its reply will arrive under
	Route  [4]uint16        // the roster's numbers of three relays and a gateway
	Holds  [3]time.Duration // at the relays
	Expiry time.Time        // of the keys on its route
}

// An Arrival is one reply at its source.
type Arrival struct {
	Label  [16]byte
	Opened bool
	ID     BlockID // valid if Opened
}

// A Purpose is what a block was spent on.
type Purpose uint8

const (
	ForData    Purpose = iota // stream bytes, sent for the first time
	ForRepair                 // stream bytes, sent again
	ForControl                // a handshake, an acknowledgement or a snapshot alone
	// ForVerdict is a refusal, a demand for work, or word that the session is gone or the folder is an
	// old copy. Its block was never stocked, and it is reported in no order with the session's other events.
	ForVerdict
)
