package hostile

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/sphinx"
)

const (
	// wireSize is about what one packet takes of a link, with its frame, TLS and TCP.
	wireSize = sphinx.PacketSize + 100
	// linkRate is the packets a second on each link, which is well within a gateway's limit.
	linkRate = 90
	// leastLinks spreads even a small assault over several gateways.
	leastLinks = 4
	// sentLine begins the line of the attacker's log that says how many bytes it has sent.
	sentLine = "bytes sent: "
)

// An Attacker is one stranger's means.
type Attacker struct {
	Cores    int
	Bits     float64 // a second, on all its links together
	Sessions int     // that it runs with the real client, beside those that it forges
	Pingers  int     // links that only ping, and as many again that stall in their handshakes
	Guesses  float64 // at a sign-in, each second
}

// An assault is an Attacker's orders. It runs in a process of its own.
type assault struct {
	Attacker
	Network  string // the file
	Address  wick.Address
	Desks    []string // their URLs
	Editor   string   // a name that has an account
	Dir      string
	Start    time.Time
	Length   time.Duration
	Thorough bool
}

// A raid is an assault under way.
type raid struct {
	*assault
	*mob
	file   *wick.Network // for the sessions that the library opens
	uplink *rate.Limiter // in bytes
	sent   atomic.Int64
}

// mount attacks until the process is ended.
func (a *assault) mount(t testnet.T) {
	network := must.Get(directory.LoadNetwork(a.Network))(t)
	r := &raid{assault: a, uplink: rate.NewLimiter(rate.Limit(a.Bits/8), 16*wireSize)}
	r.mob = newMob(t, network, a.Address, float64(rate.Inf)) // its cores are the limit
	r.file = must.Get(wick.LoadNetwork(a.Network))(t)
	r.dial = dialFromAnywhere
	for range max(int(a.Bits/8/wireSize/linkRate)+1, leastLinks) {
		r.send(time.Millisecond, r.forge)
	}
	for range a.Sessions {
		r.Go(func() { r.impose(t) })
	}
	for range a.Pingers {
		r.Go(r.ping)
		r.Go(r.stall)
	}
	r.Go(r.guess)
	for range time.Tick(time.Second / 4) {
		fmt.Fprintln(os.Stderr, sentLine, r.sent.Load())
	}
}

// spend waits until the attacker's link has room for so many bytes.
func (r *raid) spend(bytes int) {
	r.sent.Add(int64(bytes))
	for ; bytes > 0; bytes -= wireSize {
		r.uplink.WaitN(r.ctx, min(bytes, wireSize))
	}
}

// dialFromAnywhere gives the attacker as many addresses as it likes, so that no limit by address binds it.
func dialFromAnywhere(ctx context.Context, network, address string) (net.Conn, error) {
	from := &net.TCPAddr{IP: net.IPv4(127, 255, byte(mixnet.Rand.IntN(256)), byte(1+mixnet.Rand.IntN(250)))}
	return (&net.Dialer{LocalAddr: from}).DialContext(ctx, network, address)
}

// dialMetered is dialFromAnywhere, for connections whose writes are to count against the uplink.
func (r *raid) dialMetered(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialFromAnywhere(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return metered{conn, r}, nil
}

type metered struct {
	net.Conn
	raid *raid
}

func (m metered) Write(p []byte) (int, error) {
	m.raid.spend(len(p))
	return m.Conn.Write(p)
}

// A trick is one way to spend the uplink. Each has it to itself for a while, since each is worst undiluted.
type trick string

const (
	trickSeats      trick = "seats"      // open sessions, and leave them
	trickStock      trick = "stock"      // fill each of those with reply blocks
	trickAbandon    trick = "abandon"    // send hellos, and follow none up
	trickPoison     trick = "poison"     // a window of one-byte messages, its first piece last
	trickDrip       trick = "drip"       // a one-byte message in each packet
	trickUnfinished trick = "unfinished" // fill every window but for its first byte
	trickBabble     trick = "babble"     // noise at every depth
	trickChat       trick = "chat"       // the longest messages, without end
	trickDocuments  trick = "documents"  // the largest documents
	trickReturns    trick = "returns"    // return to the heaviest conversations, over and over
	trickCrumbs     trick = "crumbs"     // a byte on each of 64 streams, most of them reset
	trickEmpty      trick = "empty"      // documents with no bytes
	trickClaims     trick = "claims"     // offer the largest document, and send none of it
	trickRush       trick = "rush"       // open sessions, and drip on each while it counts as a newcomer
	trickReplay     trick = "replay"     // the hello of a session that is open, again and again
	trickAll        trick = "all"
)

// An act is a trick, and its part of the assault.
type act struct {
	trick trick
	parts float64
}

// The programme's parts are the seconds of a ten minutes' assault. Any other is the same, in proportion.
var programme = []act{
	{trickSeats, 130}, {trickStock, 100}, {trickAbandon, 20}, {trickPoison, 30}, {trickDrip, 50}, {trickUnfinished, 30},
	{trickBabble, 10}, {trickChat, 80}, {trickDocuments, 60}, {trickReturns, 30}, {trickAll, 60},
}

// A thorough assault has these too: the first while seats are free, and the rest once it has its own.
var furtherActs = []act{{trickRush, 60}, {trickCrumbs, 50}, {trickEmpty, 150}, {trickClaims, 50}, {trickReplay, 30}}

func (a *assault) acts() []act {
	if a.Thorough {
		return slices.Concat(furtherActs[:1], programme[:1], furtherActs[1:], programme[1:])
	}
	return programme
}

// trickAt returns the trick that is due after a share of the assault.
func (a *assault) trickAt(share float64) trick {
	acts := a.acts()
	left := 0.0
	for _, act := range acts {
		left += share * act.parts
	}
	for _, act := range acts {
		if left < act.parts {
			return act.trick
		}
		left -= act.parts
	}
	return trickAll
}

// trick returns what to do next.
func (r *raid) trick() trick {
	due := r.trickAt(float64(time.Since(r.Start)) / float64(r.Length))
	if acts := r.acts(); due == trickAll {
		return acts[mixnet.Rand.IntN(len(acts)-1)].trick
	}
	return due
}
