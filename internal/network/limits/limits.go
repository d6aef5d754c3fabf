// Package limits has the network's times and sizes that an operator or an auditor would ask about.
// Those that a format fixes stand beside it, and the rates of sending are in package pace.
package limits

import "time"

// Of a link.
const (
	// Handshake leaves room for a gateway to which thousands of sources have turned at once.
	Handshake = 10 * time.Second
	// HandshakeBytes is what a peer may send before it is known. An honest one sends under 2 KiB,
	// and TLS alone would buffer a certificate of 256 KiB.
	HandshakeBytes = 8 << 10
)

// LongestHold is in means. An honest draw passes it once in 500 million, and a
// hostile sender gains at most this factor on a hold queue.
const LongestHold = 20

// Of the directory.
const (
	// StaleAfter is the age at which a view is no longer taken for current: two
	// of a gateway's beacons, and some slack for clocks.
	StaleAfter = 12 * time.Minute
	// Witnesses is how many gateways must have spoken before a source starts from such a view.
	Witnesses = 2
	// KeysAhead is how long the network runs on with no authority.
	KeysAhead = 24 * time.Hour
	// Authorities keeps an update, which has an opinion from each, small.
	Authorities = 7
	// Nodes bounds the roster, and so what a lying authority can make others store.
	Nodes = 1000
	// Replacements is one a month for twenty years, and keeps them all within a quarter of an update.
	Replacements = 250
	// Update fits three opinions of the largest roster that have nothing in common. For 165 nodes all three take 15 KB.
	Update = 1 << 20
)
