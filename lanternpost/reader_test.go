package lanternpost_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A dialLog is what a watcher sees of a device's connections.
type dialLog struct {
	mu        sync.Mutex
	addresses []string
}

func (l *dialLog) dial(ctx context.Context, network, address string) (net.Conn, error) {
	l.mu.Lock()
	l.addresses = append(l.addresses, address)
	l.mu.Unlock()
	return netio.Dial(ctx, network, address)
}

func (l *dialLog) all() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.addresses)
}

func awaitReading(t *testing.T, r *lanternpost.Reader) {
	t.Helper()
	testnet.Eventually(t, "the reader to be greeted", func() bool {
		s := r.Status()
		return s.State == wick.Open && s.Gateways == 2 && len(s.Streams) == 1 && s.Streams[0].Received > 0
	})
}

func TestAReaderBeginsResumesAndReturnsOnItsOwnConnections(t *testing.T) {
	t.Parallel()
	for name, pacing := range map[string]wick.Pacing{"stepped": wick.Stepped, "constant": wick.Constant} {
		virtual.Run(t, name, func(t *testing.T) { converseAsAReader(t, pacing) })
	}
}

func converseAsAReader(t *testing.T, pacing wick.Pacing) {
	ctx := testservice.Context(t)
	r := rig.StartCells(t, 2, 1, newsroom.Config{})
	elsewhere := r.BeginIn(1)
	elsewhere.Say("from another device")
	must.Succeed(t, elsewhere.WaitSent(ctx))

	var watcher dialLog
	cfg := wick.Config{Network: r.Network, Proxy: wick.NoProxy, Key: [32]byte{1}, Pacing: pacing, Cell: new(wick.Cell(0)), DialContext: watcher.dial}
	reader := must.Get(lanternpost.OpenReader(ctx, r.Address, cfg))(t)
	defer reader.Close()
	awaitReading(t, reader)
	before := watcher.all()

	own := lanternpost.Config{Wick: wick.Config{Dir: t.TempDir()}, Secret: lanternpost.Secret{2}, Fresh: true}
	back := lanternpost.Config{Wick: wick.Config{Dir: t.TempDir()}, Secret: elsewhere.Config.Secret, Return: true}
	for i, c := range []struct {
		lanternpost.Config
		entries int
	}{{own, 1}, {own, 2}, {back, 2}} {
		conversation := must.Get(reader.Open(ctx, c.Config))(t)
		must.Succeed(t, conversation.WaitReady(ctx))
		must.Get(conversation.Send(ctx, "", []byte{'a' + byte(i)}))(t)
		must.Succeed(t, conversation.WaitSent(ctx))
		if filed := must.Get(r.Rooms[0].History(ctx, conversation.ID()))(t); len(filed) != c.entries {
			t.Errorf("opening %d: the newsroom has %v", i, filed)
		}
		if _, err := reader.Open(ctx, own); !errors.Is(err, lanternpost.ErrInConversation) {
			t.Errorf("a second conversation: %v", err)
		}
		must.Succeed(t, conversation.Close())
		awaitReading(t, reader)
	}
	own.Secret[0]++
	if _, err := reader.Open(ctx, own); !errors.Is(err, wick.ErrWrongKey) {
		t.Errorf("with another codename: %v", err)
	}
	awaitReading(t, reader)
	own.Wick.Proxy = "socks5://127.0.0.1:9"
	if _, err := reader.Open(ctx, own); err == nil || errors.Is(err, wick.ErrWrongKey) {
		t.Errorf("with a proxy that the reader's connections go round: %v", err)
	}
	if after := watcher.all(); !slices.Equal(before, after) {
		t.Errorf("it dialled %v, and then %v", before, after)
	}
}

func TestAReaderWhoseCellIsRetiredOpensInAnother(t *testing.T) {
	virtual.Test(t, testAReaderWhoseCellIsRetiredOpensInAnother)
}

func testAReaderWhoseCellIsRetiredOpensInAnother(t *testing.T) {
	lanternpost.SetReopenAfter(t, 20*time.Millisecond)
	r := rig.StartWithRoster(t, newsroom.Config{})
	leave := r.AddCell()
	r.BeginIn(1)
	var readers []*lanternpost.Reader
	for r.Rooms[1].Node().Readers() == 0 {
		reader := must.Get(lanternpost.OpenReader(t.Context(), r.Address, wick.Config{Network: r.Network, Proxy: wick.NoProxy, Key: [32]byte{1}}))(t)
		defer reader.Close()
		awaitReading(t, reader)
		readers = append(readers, reader)
	}
	stayed := r.Rooms[0].Node().Readers()
	leave()
	r.Forget(1)
	for _, reader := range readers[:stayed] {
		reader.Close()
	}
	r.Restart(0)
	testnet.Eventually(t, "a reader in the cell that is left", func() bool { return r.Rooms[0].Node().Readers() > 0 })
}

func TestAReaderOfASealedNewsroomWritesAsMuchAsAQuietSource(t *testing.T) {
	virtual.Test(t, testAReaderOfASealedNewsroomWritesAsMuchAsAQuietSource)
}

func testAReaderOfASealedNewsroomWritesAsMuchAsAQuietSource(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	r.SealMessages(false).Publish(map[uint16][]string{0: {"ana"}})
	want := r.Begin().Session().Status().Streams[0].Written
	reader := must.Get(lanternpost.OpenReader(t.Context(), r.Address, wick.Config{Network: r.Network, Proxy: wick.NoProxy, Key: [32]byte{1}}))(t)
	defer reader.Close()
	awaitReading(t, reader)
	if got := reader.Status().Streams[0].Written; got != want {
		t.Errorf("it writes %d bytes, and a source %d", got, want)
	}
	testnet.Eventually(t, "all are acknowledged", func() bool { return reader.Status().Streams[0].Saved == want })
}
