package port

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/lobby"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/network/update"
	"example.org/wick/sphinx"
)

// A town is five make-believe gateways on pipes, for testing a source's long
// timers. Its view has no relays unless asked, and a source there can then never send a packet.
type town struct {
	network  *directory.Network
	gateways map[string]*fakeGateway
	offline  atomic.Bool  // the source's dials hang
	hungUp   atomic.Int64 // dials that it has given up meanwhile
	slow     atomic.Int64 // nanoseconds before a gateway turns to a new connection
	uplink   uplink
	client   *Client
	choices  atomic.Int64  // changes to the sample's gateways
	saved    ClientConfig  // what the source has been told to save
	sign     func() []byte // the directory as of now
}

type fakeGateway struct {
	pipes   chan net.Conn
	frozen  atomic.Bool
	paused  atomic.Bool // as frozen, but it answers all once it goes on, as a real one would
	stopped atomic.Bool // it refuses connections
	links   atomic.Int64
	pulls   atomic.Int64
	update  atomic.Pointer[[]byte] // for a new link
	latest  atomic.Pointer[link.Conn]
	hello   atomic.Pointer[mixnet.Hello]
	done    <-chan struct{}
}

func (g *fakeGateway) Close() error   { return nil }
func (g *fakeGateway) Addr() net.Addr { return nil }

func (g *fakeGateway) Accept() (net.Conn, error) {
	select {
	case c := <-g.pipes:
		return c, nil
	case <-g.done:
		return nil, net.ErrClosed
	}
}

// newTown starts a source that has saved the first three gateways.
func newTown(t *testing.T) *town {
	w := emptyTown(t)
	w.arrive(t, w.network.Gateways[:sampleSize])
	return w
}

// emptyTown has a relay that is never dialled in each of layers.
func emptyTown(t *testing.T, layers ...int) *town {
	authority := link.NewIdentity()
	w := &town{
		network:  &directory.Network{KeyLifetime: time.Hour, Authorities: []directory.Peer{{Identity: authority.Key()}}},
		gateways: make(map[string]*fakeGateway),
	}
	var entries []directory.Entry
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	descriptors := make(map[link.Key]*directory.Descriptor)
	for i, address := range []string{"a:1", "b:1", "c:1", "d:1", "e:1"} {
		id := link.NewIdentity()
		g := &fakeGateway{pipes: make(chan net.Conn), done: t.Context().Done()}
		w.gateways[address] = g
		w.network.Gateways = append(w.network.Gateways, directory.Peer{Address: address, Identity: id.Key()})
		n := directory.Node{ID: sphinx.NodeID(i), Tier: directory.GatewayTier, Address: address, Identity: id.Key()}
		entries = append(entries, directory.Entry{Node: n, Status: directory.Working})
		descriptors[id.Key()] = &directory.Descriptor{
			First: w.network.Epoch(time.Now()),
			Keys:  slices.Repeat([][sphinx.KeySize]byte{sphinx.GenerateKey().Public().Bytes()}, 30),
		}
		wg.Go(func() {
			lobby.Serve(t.Context(), link.Endpoint{Identity: id}, func(link.Key) bool { return true }, func(c *link.Conn) {
				defer c.Close()
				g.links.Add(1)
				g.latest.Store(c)
				for kind, body, err := c.Receive(); err == nil; kind, body, err = c.Receive() {
					for g.paused.Load() {
						time.Sleep(10 * time.Millisecond)
					}
					switch {
					case g.frozen.Load() || w.offline.Load():
					case kind == mixnet.FrameHello:
						hello, _ := mixnet.ParseHello(body)
						g.hello.Store(&hello)
						c.Send(mixnet.FrameDirectory, *g.update.Load())
					case kind == mixnet.FramePacket:
						w.uplink.notePacket()
					case kind == mixnet.FramePull:
						g.pulls.Add(1)
					case kind == mixnet.FramePing:
						time.Sleep(w.uplink.roundTrip)
						c.Send(mixnet.FramePing, body)
					}
				}
			}, g)
		})
	}
	for _, layer := range layers {
		n := directory.Node{ID: sphinx.NodeID(len(entries)), Tier: layer, Address: "relay:1", Identity: link.NewIdentity().Key()}
		entries = append(entries, directory.Entry{Node: n, Status: directory.Working})
		descriptors[n.Identity] = &directory.Descriptor{Keys: descriptors[entries[0].Identity].Keys}
	}
	w.sign = func() []byte {
		for key, d := range descriptors {
			descriptors[key] = &directory.Descriptor{First: w.network.Epoch(time.Now()), Keys: d.Keys}
		}
		book := agent.Sign(w.network, authority, time.Now(), directory.Survey{}, entries, descriptors)
		return update.Encode(book.Bulletin(), directory.Bulletin{})
	}
	update := w.sign()
	for _, g := range w.gateways {
		g.update.Store(&update)
	}
	return w
}

func (w *town) arrive(t *testing.T, saved []directory.Peer) {
	w.saved.Gateways = saved
	w.client = NewClient(ClientConfig{
		Network:  w.network,
		Gateways: saved,
		Absences: w.saved.Absences,
		Padded:   w.saved.Padded,
		SlowLink: w.saved.SlowLink,
		Seed:     w.saved.Seed,
		Dial:     w.dial,
		Proxied:  w.saved.Proxied,
		OnGateways: func(gateways []directory.Peer, absences map[link.Key]Absence) {
			w.saved.Absences = absences
			if !slices.Equal(gateways, w.saved.Gateways) {
				w.choices.Add(1)
			}
			w.saved.Gateways = gateways
		},
	})
	t.Cleanup(w.client.Close)
}

func (w *town) dial(ctx context.Context, _, address string) (net.Conn, error) {
	for ; w.offline.Load(); time.Sleep(time.Second) {
		if ctx.Err() != nil {
			w.hungUp.Add(1)
			return nil, ctx.Err()
		}
	}
	g := w.gateways[address]
	if g == nil || g.stopped.Load() {
		return nil, syscall.ECONNREFUSED
	}
	near, far := net.Pipe()
	if delay := time.Duration(w.slow.Load()); delay > 0 {
		time.AfterFunc(delay, func() { g.pipes <- far })
	} else {
		g.pipes <- far
	}
	if w.uplink.roundTrip > 0 {
		near = &paced{Conn: near, uplink: &w.uplink}
	}
	return upstream{near, &w.uplink}, nil
}

// after lets the source try to send for d, and returns the gateways that it then has.
func (w *town) after(d time.Duration) (ids []sphinx.NodeID) {
	for range 10 * d / time.Second {
		w.client.SendCover()
		time.Sleep(time.Second / 10)
	}
	for _, box := range w.client.Mailboxes() {
		ids = append(ids, box.Gateway.Node)
	}
	return ids
}

func TestQuietLinksStayUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		if got := w.after(5 * time.Minute); !slices.Equal(got, []sphinx.NodeID{0, 1}) || w.gateways["a:1"].links.Load() != 1 {
			t.Errorf("has gateways %v, and dialled the first %d times", got, w.gateways["a:1"].links.Load())
		}
	})
}

func TestFrozenGatewayIsReplacedOnlyAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.after(time.Second)
		w.gateways["a:1"].frozen.Store(true)
		if got := w.after(outage); !slices.Equal(got, []sphinx.NodeID{1}) || w.gateways["c:1"].links.Load()+w.gateways["d:1"].links.Load() > 0 {
			t.Errorf("during the outage the source has %v, or has tried a spare", got)
		}
		if got := w.after(time.Minute); !slices.Equal(got, []sphinx.NodeID{1, 2}) || w.choices.Load() != 0 {
			t.Errorf("after the outage the source has %v, and has chosen %d times", got, w.choices.Load())
		}
	})
}

func TestBeingOfflineCostsNoGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		for away := time.Minute; away < 2*time.Minute; away += 7 * time.Second {
			w.after(time.Second)
			w.offline.Store(true)
			if got := w.after(away); len(got) > 0 || w.client.Trouble() == nil {
				t.Errorf("offline, the source has %v", got)
			}
			w.offline.Store(false)
			if got := w.after(15 * time.Second); !slices.Equal(got, []sphinx.NodeID{0, 1}) || w.choices.Load() != 0 {
				t.Fatalf("after %v offline the source has %v", away, got)
			}
		}
	})
}

func TestWithholdingGatewayIsHungUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		honest := w.gateways["b:1"]
		w.after(11 * time.Minute)
		honest.latest.Load().Send(mixnet.FrameDirectory, w.sign())
		if got := w.after(2 * time.Minute); !slices.Equal(got, []sphinx.NodeID{0, 1}) {
			t.Errorf("with one gateway a little behind, the source has %v", got)
		}
		honest.latest.Load().Send(mixnet.FrameDirectory, w.sign())
		if got := w.after(time.Minute); !slices.Equal(got, []sphinx.NodeID{1}) || !w.client.Current(time.Now()) {
			t.Errorf("with one gateway withholding, the source has %v", got)
		}
		w.after(12 * time.Minute)
		if w.client.Current(time.Now()) {
			t.Error("with both withholding, the view passes for current")
		}
	})
}

func TestWithholdingGatewayIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		w.after(13 * time.Minute)
		update := w.sign()
		for _, address := range []string{"b:1", "c:1", "d:1", "e:1"} {
			w.gateways[address].update.Store(&update)
		}
		w.gateways["b:1"].latest.Load().Send(mixnet.FrameDirectory, update)
		if got := w.after(outage + time.Minute); !slices.Equal(got, []sphinx.NodeID{1, 2}) {
			t.Errorf("the source has %v", got)
		}
	})
}

func TestOneGatewayCannotConfirmItsOwnOldView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := emptyTown(t)
		time.Sleep(20 * time.Minute)
		for _, address := range []string{"b:1", "c:1", "d:1", "e:1"} {
			w.gateways[address].frozen.Store(true)
		}
		w.arrive(t, w.network.Gateways[:sampleSize])
		w.after(time.Second)
		hostile := w.gateways["a:1"]
		hostile.latest.Load().Close()
		w.after(2 * time.Second)
		if hostile.links.Load() != 2 || w.client.View() != nil {
			t.Errorf("after %d links to one gateway, the source has a view: %v", hostile.links.Load(), w.client.View() != nil)
		}
	})
}

func TestSourceFollowsAGatewayThatHasMoved(t *testing.T) {
	for name, move := range map[string]func(w *town, saved []directory.Peer){
		"the network file knows where": func(_ *town, saved []directory.Peer) {
			saved[0].Address = "x:1"
			saved[1].Address = "y:1"
		},
		"only the view does": func(w *town, saved []directory.Peer) {
			saved[0].Address = "x:1"
			w.network.Gateways[0].Address = "x:1"
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := emptyTown(t)
			saved := slices.Clone(w.network.Gateways[:sampleSize])
			move(w, saved)
			w.arrive(t, saved)
			if got := w.after(2 * time.Second); !slices.Equal(got, []sphinx.NodeID{0, 1}) || w.choices.Load() == 0 {
				t.Errorf("%s: the source has %v, and has saved its choice %d times", name, got, w.choices.Load())
			}
		})
	}
}

func TestEachRunAsksBothGatewaysForOneNewShift(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := emptyTown(t)
		w.saved.Padded = true
		shifts := make(map[uint8]bool)
		for range 8 {
			w.arrive(t, w.network.Gateways[:sampleSize])
			w.after(time.Second)
			w.client.Close()
			a := w.gateways["a:1"].hello.Load()
			b := w.gateways["b:1"].hello.Load()
			if a.Shift != b.Shift {
				t.Errorf("the gateways were asked for %d and %d", a.Shift, b.Shift)
			}
			shifts[a.Shift] = true
		}
		if len(shifts) < 4 {
			t.Errorf("eight runs asked for %v", shifts)
		}
	})
}

// Each pull brings one frame, so this is what keeps the way down constant.
func TestAPaddedSourcePullsEachGatewayFourTimesASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := emptyTown(t)
		w.saved.Padded = true
		w.arrive(t, w.network.Gateways[:sampleSize])
		time.Sleep(time.Second + mixnet.PadInterval/2)
		a := w.gateways["a:1"]
		b := w.gateways["b:1"]
		for tick := range 240 {
			a.pulls.Store(0)
			b.pulls.Store(0)
			time.Sleep(time.Second / 4)
			if a.pulls.Load() != 1 || b.pulls.Load() != 1 {
				t.Fatalf("tick %d brought %d pulls and %d", tick, a.pulls.Load(), b.pulls.Load())
			}
		}
	})
}

func FuzzParseReply(f *testing.F) {
	f.Add(make([]byte, mixnet.ReplyFrameSize))
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, payload, err := mixnet.ParseReply(body); err == nil && len(payload) != sphinx.SealedSize {
			t.Errorf("a payload of %d bytes", len(payload))
		}
	})
}
