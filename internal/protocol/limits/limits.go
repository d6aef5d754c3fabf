// Package limits has the protocol's times and sizes that an operator or an auditor would ask about. Those that only
// tune a policy stand beside it. docs/sessions.md says how they work together.
package limits

import (
	"time"

	"example.org/wick/sphinx"
)

// What a source's link shows, and what a service can provoke.
const (
	// ConstantInterval is the time between the slots of constant pacing. They are evenly spaced. Random slots
	// come in clumps, which a watcher of the link and the service would both see, and could match.
	ConstantInterval = 250 * time.Millisecond
	// RestShare of those slots go to cover, whatever there is to send. Otherwise a packet's number would tell
	// the service which slot it left in. By averaging over many it could then find when the source's clock
	// ticks, which a watcher of the link also sees.
	RestShare = 1.0 / 3
	// A level outlasts its need by an exponential time, so its end does not mark the last real packet.
	LingerTalking = 5 * time.Second
	LingerRacing  = 250 * time.Millisecond // and then it lingers at the talking rate too
	LingerFaster  = 1500 * time.Millisecond
	// A service can make a source race, by saying that it has no blocks. Unless the source is fast, that
	// may take FavourBurst slots, and then one in each FavourEvery: too few for pings to find on its uplink.
	FavourBurst = 96
	FavourEvery = time.Second
	// Sprint of those slots may instead go one level above the top, so that a small document is gone in a second.
	Sprint = 64
	// However the intake hoards or lies, a source makes no more blocks than either of two budgets allows: a
	// burst, and then so many a second.
	ShortBurst = 256
	ShortRate  = 64
	LongBurst  = 8192
	LongRate   = 24
	// Beyond those, a fast source makes a block for each BytesPerBlock of a download that its person has agreed to.
	// That is four for each packet of it, of which a loss of a third each way takes three.
	BytesPerBlock = 880
	// MaxWork bounds the leading zero bits that a service may demand: about a minute of one core.
	MaxWork = 28
)

// Reply blocks.
const (
	// MinCapacity leaves blocks for one reply after those that confirm a supply. With fewer, supplies
	// and their confirmations would chase each other for ever.
	MinCapacity = 4
	// MaxCapacity bounds what an intake may advertise.
	MaxCapacity = 4096
	// PlainCapacity carries any burst of replies safely. A larger stock is refilled less often.
	PlainCapacity = 64
	// MaxTarget is the most that a source keeps in stock, whatever the intake advertises.
	MaxTarget = 192
	// MaxSpan bounds the numbers from the oldest live block to the newest, and so the memory for
	// credentials: 4 KiB. At the bound no block is issued. None is ever evicted.
	MaxSpan = 32768
	// DownloadSpan is how far the blocks of agreed downloads may widen that: to 32 KiB, which is three minutes of 1.5 MiB a second.
	DownloadSpan = 1 << 18
	// LeaseFor is how long after a save its lease may be used. An owner that was paused and replaced
	// must not send on blocks that its successor has long since told the source are gone.
	LeaseFor = 2 * time.Second
	// ProbeEvery bounds the time between a quiet source's probes.
	ProbeEvery = 45 * time.Second
	// RefillSpread is the time over which refills are spread, since every source has the same cause for one at
	// once.
	RefillSpread = 30 * time.Second
)

// A session's life. Those that stand for some round trips are stretched where holds are long.
const (
	// ConfirmWithin is how long the intake keeps a session whose source has not shown that it has
	// the keys. A source that is later than that starts again.
	ConfirmWithin = 45 * time.Second
	// TalkingFor is how long after its last bytes a session counts as in conversation.
	TalkingFor = 20 * time.Second
	// PresentPatience bounds the wait between rounds for a source that acknowledges nothing.
	// At that pace its probes bring more blocks than the rounds spend, so the stock lasts.
	PresentPatience = 45 * time.Second
	// ReadWithin is how long a source that is closing waits for a service that answers, and does not read.
	ReadWithin = time.Minute
	// FarewellFor is how long an ended session stays to tell its source. After that, a knock does.
	FarewellFor = 2 * time.Minute
	// AgreedFor is how long it stays once the source knows, to answer the packets still under way.
	AgreedFor = 15 * time.Second
	// RekeyEvery bounds what one copy of a session's keys, such as a backup's, is good for.
	RekeyEvery = time.Hour
	// LongestWay is how long a packet can be on its way: the longest holds on a path, and some time for its links.
	LongestWay = 3*sphinx.MaxHold + 5*time.Second
)

// Streams and steps.
const (
	// MaxStreams bounds the unfinished streams of one class that one end has opened.
	MaxStreams = 32
	// MostStreams is how many a service may allow its sources instead.
	MostStreams = 256
	// InteractiveWindow bounds the bytes of an interactive stream that wait at either end.
	InteractiveWindow = 256 << 10
	// BulkWindow is ten seconds of an upload at the fastest pace. It must cover the six or seven that pass
	// from sending bytes until they are acknowledged and the next are granted room.
	BulkWindow = 12 << 20
	// MaxRecord keeps one value small beside a group commit.
	MaxRecord = 256 << 10
	// MaxStep bounds the bytes that one step writes and puts, so that it fits one write to the intake's
	// store. That takes 8 MiB, and the same pass may save maxUnsaved of earlier steps, and a MiB that has arrived.
	MaxStep = 5 << 20
)
