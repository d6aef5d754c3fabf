// Package limits has the times and sizes of relays, gateways and authorities that an operator or an auditor
// would ask about. A relay's tick and its cover are no limits, and stand in packages mix and relay.
package limits

import "time"

// Of every hop.
const (
	// Held bounds the hold queue to about 80 MiB: 36,000 packets a second at a
	// mean hold of 450 ms, which is more than one core can unwrap.
	Held = 1 << 14
	// Tags bounds an intake node's replay tags, of all live keys, to about 512 MiB: two hours
	// of 9,000 packets a second. A node that has no room left refuses packets.
	Tags = 1 << 26
	// A relay or a gateway has room for a tag in each MemoryPerTag bytes, so its tags take a third of the memory at most.
	// With MostTags, one fresh packet in 4,000 is taken for a replay.
	MemoryPerTag = 32
	MostTags     = 1 << 30
	// Lag is how long a link may bring packets faster than a node unwraps
	// them before it sheds that link's backlog. Old packets are worth less than new.
	Lag = time.Second
	// Handshakes bounds those under way.
	Handshakes = 2048
	// Watermarks bounds the tenures of one cell that a relay remembers. So many fit the frame of one packet.
	Watermarks = 48
	// OutageAfter is how long a node hears no majority before it turns to other nodes.
	// It is longer than a broken link to a running authority takes to mend.
	OutageAfter = time.Second
	// GossipPeers is how many it then dials. Gateways pass news on to the rest. If 300 nodes each
	// dialled 128, the handshakes would keep the authorities late, and so the outage going.
	GossipPeers = 12
)

// Of a gateway.
const (
	// Hello frees the place of a source that says nothing.
	Hello = 10 * time.Second
	// Strikes is how many of a link's frames are dropped before the link is.
	// It is more than can queue up while the gateway is paused.
	Strikes = 2000
	// Queued replies may wait on a padded link: 8 s of pulls. It must not depend on what other
	// links have waiting, or a service could fill one gateway, and see whose replies were lost.
	Queued = 32
	// QueuedFor is the longest that they wait. So all the queues together hold no more than has come
	// in that time, even for links that never pull.
	QueuedFor = 10 * time.Second
	// Parked replies, for keys that were lost in a restart, wait for their stubs. Other replies never wait for an
	// absent owner: the queue is shared, so a service could see at which gateways they push out its own.
	Parked    = 4096
	ParkedFor = 5 * time.Second
	// BeaconEvery is the longest that it goes without an update to its sources. Each wakes every source twice.
	BeaconEvery = 5 * time.Minute
	// On a network that dozes, a link that has brought no packet for DozesAfter may wait DozerNotice for mild news.
	// A source that is awake hardly ever leaves both of its links so long.
	DozesAfter  = time.Minute
	DozerNotice = 20 * time.Second
)

// Of an authority.
const (
	// HeartbeatEvery lets a node miss three heartbeats and still leave the view within three seconds of a pause.
	HeartbeatEvery = 500 * time.Millisecond
	// PauseAfter is how long a node may go unheard. It leaves a second of the
	// three for signing, and for gateways to gather changes.
	PauseAfter = 4 * HeartbeatEvery
	// CrashAfter is how long after its link breaks a node is given up, provided that others are still heard.
	CrashAfter = 200 * time.Millisecond
	// CompanionsWithin is the longest that a node which returns waits for those that left with it. A cut-off node dials again within half of that.
	CompanionsWithin = 3 * time.Second
	// FirstProbation doubles with each strike, up to Probation.
	FirstProbation = 5 * time.Second
	Probation      = 24 * time.Hour
	// GatewayProbation is short, because sources wait for their gateways and do not move. Whoever
	// can cut a gateway off for a few seconds at a time could otherwise keep them waiting for a day.
	GatewayProbation = 2 * time.Minute
	// ForgiveAfter a day's work, a strike is taken back.
	ForgiveAfter = 24 * time.Hour
)
