package gateway_test

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/hop/gateway"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/network/web"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/sphinx"
)

type rig struct {
	*testing.T
	net     *testnet.Net
	gateway *testnet.Node
	view    *directory.View
	web     string // the gateway's web address, if links are to go that way
}

func newRig(t *testing.T) rig {
	options := testnet.Options{Relays: 1, Gateways: 1}
	if overTheWeb(t) {
		options.Web = new(node.Web)
	}
	net := testnet.Start(t, options)
	gateway := net.Tiers[directory.GatewayTier][0]
	return rig{t, net, gateway, net.First, net.Network.Web[gateway.Identity]}
}

func (r rig) dial() *link.Conn {
	var source link.Endpoint
	address := r.gateway.Address
	if r.web != "" {
		source.Dialer = web.Dialer(netio.Dial)
		address = r.web
	}
	c, err := source.Dial(r.Context(), address, r.gateway.Identity)
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { c.Close() })
	c.SetReadDeadline(time.Now().Add(time.Minute))
	return c
}

// greet returns once the gateway has taken the hello.
func (r rig) greet(hello mixnet.Hello) *link.Conn {
	c := r.dial()
	c.Send(mixnet.FrameHello, hello.Bytes())
	r.next(c, mixnet.FrameDirectory)
	return c
}

// next returns the next frame, which must be of the given kind, or an update.
func (r rig) next(c *link.Conn, want link.Kind) []byte {
	r.Helper()
	for {
		kind, body, err := c.Receive()
		if err == nil && kind == want {
			return body
		}
		if err != nil || kind != mixnet.FrameDirectory {
			r.Fatalf("got a frame of kind %d, %v; want kind %d; dropped:%s", kind, err, want, r.net.Drops())
		}
	}
}

// post sends a reply through the network to a mailbox.
func (r rig) post(c *link.Conn, to sphinx.Mailbox) sphinx.Label {
	path, err := mixnet.DrawPath(r.view, 0, r.view.Nodes(directory.GatewayTier)[0])
	if err != nil {
		r.Fatal(err)
	}
	var seed sphinx.Seed
	rand.Read(seed[:])
	label := sphinx.Label([]byte(rand.Text()))
	block, _ := sphinx.NewBlock(path, &seed, to, label)
	p, _ := block.Reply(nil)
	mixnet.QueuePacket(c, block.FirstHop(), p)
	c.Flush()
	return label
}

func (r rig) collects(c *link.Conn, label sphinx.Label) {
	r.Helper()
	if got := sphinx.Label(r.next(c, mixnet.FrameReply)); got != label {
		r.Fatal("collected another reply than the one expected")
	}
}

func (r rig) hungUp(c *link.Conn) {
	for _, _, err := c.Receive(); ; _, _, err = c.Receive() {
		if errors.Is(err, os.ErrDeadlineExceeded) {
			r.Fatal("the gateway did not hang up")
		} else if err != nil {
			return
		}
	}
}

func (r rig) dropped(why node.Drop) int64 { return r.gateway.Counters.Dropped[why].Load() }

func TestOnlyTheOwnerCollects(t *testing.T) {
	virtual.Test(t, testOnlyTheOwnerCollects)
}

func testOnlyTheOwnerCollects(t *testing.T) {
	r := newRig(t)
	owner := mixnet.Hello{Secret: [32]byte{1}}
	// The thief knows the mailbox's name, and tries it as the secret.
	var thief mixnet.Hello
	name := owner.Mailbox()
	copy(thief.Secret[:], name[:])
	thiefs := r.greet(thief)

	r.post(thiefs, owner.Mailbox()) // and it does not wait for the owner, in a queue that a service could count
	testnet.Eventually(t, "the reply to be dropped", func() bool { return r.dropped(node.DropMailbox) == 1 })
	r.collects(thiefs, r.post(thiefs, thief.Mailbox()))
	owners := r.greet(owner)
	r.collects(owners, r.post(thiefs, owner.Mailbox()))

	again := r.greet(owner)
	r.hungUp(owners)
	r.collects(again, r.post(thiefs, owner.Mailbox()))
	r.collects(thiefs, r.post(thiefs, thief.Mailbox()))
}

func TestRateLimit(t *testing.T) {
	virtual.Test(t, testRateLimit)
}

func testRateLimit(t *testing.T) {
	r := newRig(t)
	honest := mixnet.Hello{Secret: [32]byte{1}}
	flooder := r.greet(mixnet.Hello{})
	honests := r.greet(honest)
	began := time.Now()
	first := r.view.Nodes(0)[0]
	first.Key ^= 0x80 // a key that the relay lacks: if it had to unwrap the flood, a slow one would shed a post
	limit := gateway.MaxSourceRate(new(directory.Network))
	allowed := func() int64 { return int64(limit * (2 + time.Since(began).Seconds())) }
	var sent, posts int64
	for r.dropped(node.DropRate) <= 2000 {
		// However slow the machine, each post finds the flood another 100 packets ahead of its limit.
		posts++
		for range allowed() + 100*posts - sent {
			if mixnet.QueuePacket(flooder, first, new(sphinx.Packet)) == nil {
				sent++
			}
		}
		flooder.Flush()
		r.collects(honests, r.post(honests, honest.Mailbox()))
	}
	r.hungUp(flooder)
	// Besides the flood, the gateway has seen loops and two packets for each post.
	seconds := time.Since(began).Seconds()
	got := r.gateway.Counters.Received.Load()
	most := allowed() + 2*posts + int64(60*(seconds+2))
	if got > most {
		t.Errorf("took %d of %d packets in %.1f s", got, sent, seconds)
	}
}

func TestRepliesKeepToTheRateThatTheSourceAsksFor(t *testing.T) {
	virtual.Test(t, testRepliesKeepToTheRateThatTheSourceAsksFor)
}

func testRepliesKeepToTheRateThatTheSourceAsksFor(t *testing.T) {
	r := newRig(t)
	hello := mixnet.Hello{Replies: 1}
	began := time.Now()
	c := r.greet(hello)
	const posts = 100
	for range posts {
		r.post(c, hello.Mailbox())
	}
	r.next(c, mixnet.FrameReply)
	testnet.Eventually(t, "the rest to be dropped", func() bool {
		dropped := r.dropped(node.DropRate)
		return dropped > 0 && dropped >= posts-2-int64(time.Since(began).Seconds())
	})
}

func TestMisbehavingSources(t *testing.T) {
	virtual.Test(t, testMisbehavingSources)
}

func testMisbehavingSources(t *testing.T) {
	r := newRig(t)
	rude := r.dial()
	oversized := r.greet(mixnet.Hello{})
	rude.Send(mixnet.FramePacket, make([]byte, mixnet.PacketFrameSize))
	r.hungUp(rude)
	oversized.Send(mixnet.FramePacket, make([]byte, mixnet.PacketFrameSize+1))
	r.hungUp(oversized)

	// A source may send only to the first layer, and so not to the gateway itself.
	c := r.greet(mixnet.Hello{})
	for tier := 1; tier <= directory.GatewayTier; tier++ {
		mixnet.QueuePacket(c, r.view.Nodes(tier)[0], new(sphinx.Packet))
	}
	c.Send(mixnet.FramePacket, []byte("short"))
	c.Send(mixnet.FramePing)
	r.next(c, mixnet.FramePing)
	malformed := r.dropped(node.DropMalformed)
	route := r.dropped(node.DropRoute)
	if malformed != 3 || route < 3 {
		t.Errorf("counted %d malformed and %d misrouted, want 3 of each", malformed, route)
	}
}

// A gateway with no view reads no link. If it took them, each source that tried again would cost
// it another open file, until it had none left with which to reach an authority.
func TestGatewayWithNoViewTakesNoLinks(t *testing.T) {
	virtual.Test(t, testGatewayWithNoViewTakesNoLinks)
}

func testGatewayWithNoViewTakesNoLinks(t *testing.T) {
	net, err := testnet.New(t.TempDir(), testnet.Options{Relays: 1, Gateways: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	r := rig{T: t, net: net, gateway: net.Tiers[directory.GatewayTier][0]}
	r.gateway.Start()
	// It leaves them waiting at first. Once it listens for a view from other nodes, it hangs up on them.
	for _, as := range []*link.Identity{nil, link.NewIdentity()} {
		testnet.Eventually(t, "the gateway to answer", func() bool {
			c, err := link.Endpoint{Identity: as}.Dial(t.Context(), r.gateway.Address, r.gateway.Identity)
			if err != nil {
				return false
			}
			defer c.Close()
			c.SetReadDeadline(time.Now().Add(time.Minute))
			c.Send(mixnet.FrameHello, new(mixnet.Hello).Bytes()) // or it might hang up only because the link is silent
			if _, _, err := c.Receive(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal("the gateway took a link")
			}
			return true
		})
	}
	net.Authorities[0].Start()
	r.gateway.Await(t, func(*directory.View) bool { return true })
	r.greet(mixnet.Hello{})
}

// pull returns the kind of frame that answers a pull. It keeps to the source's clock.
func (r rig) pull(c *link.Conn) link.Kind {
	time.Sleep(mixnet.PadInterval)
	c.Send(mixnet.FramePull)
	for {
		kind, body, err := c.Receive()
		if err == nil && kind == mixnet.FrameDirectory {
			continue
		}
		if err != nil || len(body) != mixnet.ReplyFrameSize {
			r.Fatalf("a pull was answered with %d bytes, %v", len(body), err)
		}
		return kind
	}
}

func TestPaddedWayDown(t *testing.T) {
	virtual.Test(t, testPaddedWayDown)
}

func testPaddedWayDown(t *testing.T) {
	r := newRig(t)
	hello := mixnet.Hello{Padded: true}
	c := r.greet(hello)
	if kind := r.pull(c); kind != mixnet.FramePadding {
		t.Fatalf("with nothing waiting, a pull brought a frame of kind %d", kind)
	}
	for range 4 {
		r.post(c, hello.Mailbox())
	}
	// Replies take the padding's place, and never come unasked: the ping's answer is the next frame.
	for replies := 0; replies < 4; {
		if r.pull(c) == mixnet.FrameReply {
			replies++
		}
		if replies == 1 {
			c.Send(mixnet.FramePing)
			r.next(c, mixnet.FramePing)
		}
	}
}

// A timedConn notes when the bulk of a reply, or of padding, has come.
type timedConn struct {
	net.Conn
	bulkAt *time.Time
}

func (c timedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > mixnet.ReplyFrameSize/3 {
		*c.bulkAt = time.Now()
	}
	return n, err
}

func TestAnAnswerGoesAtARandomTimeAndEndsOnTheClock(t *testing.T) {
	virtual.Test(t, testAnAnswerGoesAtARandomTimeAndEndsOnTheClock)
}

func testAnAnswerGoesAtARandomTimeAndEndsOnTheClock(t *testing.T) {
	r := newRig(t)
	var bulkAt time.Time
	timed := link.Endpoint{Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := netio.Dial(ctx, network, address)
		return timedConn{c, &bulkAt}, err
	}}
	c := must.Get(mixnet.Hello{Padded: true}.Open(t.Context(), timed, r.gateway.Peer()))(t)
	defer c.Close()
	c.SetReadDeadline(time.Now().Add(5 * time.Minute))
	var early, late bool
	for !early || !late {
		pulled := time.Now()
		c.Send(mixnet.FramePull)
		// What the source sends meanwhile must not bring the end.
		mixnet.QueuePacket(c, r.view.Nodes(0)[0], new(sphinx.Packet))
		time.AfterFunc(mixnet.PadInterval/4, func() { c.Flush() })
		r.next(c, mixnet.FramePadding)
		if time.Since(pulled) < mixnet.PadInterval {
			t.Fatalf("an answer was whole after %v", time.Since(pulled))
		}
		early = early || time.Since(bulkAt) > mixnet.PadInterval
		late = late || bulkAt.Sub(pulled) > mixnet.PadInterval/2
	}
}

// Four bytes up bring a whole reply's size down.
func TestPullsAreRationed(t *testing.T) {
	virtual.Test(t, testPullsAreRationed)
}

func testPullsAreRationed(t *testing.T) {
	r := newRig(t)
	c := r.greet(mixnet.Hello{Padded: true})
	for range 100 {
		c.Queue(mixnet.FramePull)
	}
	c.Flush()
	testnet.Eventually(t, "most to be dropped", func() bool { return r.dropped(node.DropRate) >= 80 })
}

// Four bytes would otherwise keep a frame in the gateway's memory.
func TestPullsAreNotAnsweredWhileTheSourceDoesNotRead(t *testing.T) {
	t.Parallel()
	least := func(option int) func(string, string, syscall.RawConn) error {
		return func(_, _ string, c syscall.RawConn) error {
			return c.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, option, 1) })
		}
	}
	listen := func(network, address string) (net.Listener, error) {
		return (&net.ListenConfig{Control: least(syscall.SO_SNDBUF)}).Listen(t.Context(), network, address)
	}
	n := testnet.Start(t, testnet.Options{Relays: 1, Gateways: 1, Hooks: func(nd *testnet.Node) (hooks node.Hooks) {
		if nd.Tier == directory.GatewayTier {
			hooks.Listen = listen
		}
		return hooks
	}})
	r := rig{T: t, net: n, gateway: n.Tiers[directory.GatewayTier][0]}
	deaf := link.Endpoint{Dialer: (&net.Dialer{Control: least(syscall.SO_RCVBUF)}).DialContext}
	c := must.Get(deaf.Dial(t.Context(), r.gateway.Address, r.gateway.Identity))(t)
	defer c.Close()
	c.Send(mixnet.FrameHello, mixnet.Hello{Padded: true}.Bytes())
	for range 8 { // which are within the ration
		c.Send(mixnet.FramePull)
	}
	testnet.Eventually(t, "a pull to be dropped", func() bool { return r.dropped(node.DropRate) > 0 })
}

func TestAPaddedLinkDelaysEachWayAsAsked(t *testing.T) {
	virtual.Test(t, testAPaddedLinkDelaysEachWayAsAsked)
}

func testAPaddedLinkDelaysEachWayAsAsked(t *testing.T) {
	r := newRig(t)
	plain := mixnet.Hello{Secret: [32]byte{1}}
	plains := r.greet(plain)
	slowUp := mixnet.Hello{Secret: [32]byte{2}, Padded: true, Shift: mixnet.Shifts - 1}
	slowUps := r.greet(slowUp)
	began := time.Now()
	r.collects(plains, r.post(slowUps, plain.Mailbox()))
	if up, _ := slowUp.Delays(); time.Since(began) < up*9/10 {
		t.Errorf("a packet went up in %v", time.Since(began))
	}

	slowDown := mixnet.Hello{Secret: [32]byte{3}, Padded: true}
	slowDowns := r.greet(slowDown)
	began = time.Now()
	r.post(plains, slowDown.Mailbox())
	time.Sleep(mixnet.PadInterval / 2)
	slowDowns.Send(mixnet.FramePull)
	if kind, _, _ := slowDowns.Receive(); kind == mixnet.FrameReply && time.Since(began) < mixnet.PadInterval*9/10 {
		t.Errorf("a reply came down in %v", time.Since(began))
	}
}

func TestRepliesThatAreNeverPulledExpire(t *testing.T) {
	virtual.Test(t, testRepliesThatAreNeverPulledExpire)
}

func testRepliesThatAreNeverPulledExpire(t *testing.T) {
	r := newRig(t)
	hello := mixnet.Hello{Padded: true}
	r.post(r.greet(hello), hello.Mailbox())
	testnet.Eventually(t, "the reply to expire", func() bool { return r.dropped(node.DropMailbox) == 1 })
}

func TestPingsAreRationed(t *testing.T) {
	virtual.Test(t, testPingsAreRationed)
}

func testPingsAreRationed(t *testing.T) {
	r := newRig(t)
	c := r.greet(mixnet.Hello{})
	for range 100 {
		c.Queue(mixnet.FramePing)
	}
	c.Flush()
	testnet.Eventually(t, "most to be dropped", func() bool { return r.dropped(node.DropRate) >= 80 })
}

func TestAPacketEarnsOneEcho(t *testing.T) {
	virtual.Test(t, testAPacketEarnsOneEcho)
}

func testAPacketEarnsOneEcho(t *testing.T) {
	r := newRig(t)
	c := r.greet(mixnet.Hello{})
	for _, earned := range []string{"1st.", "2nd."} {
		c.Queue(mixnet.FramePing, []byte("free"))
		mixnet.QueuePacket(c, r.view.Nodes(0)[0], new(sphinx.Packet))
		c.Send(mixnet.FramePing, []byte(earned))
		if got := string(r.next(c, mixnet.FramePing)); got != earned {
			t.Fatalf("%q was echoed", got)
		}
	}
}
