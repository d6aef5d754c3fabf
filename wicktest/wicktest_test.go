package wicktest_test

// This file is also compiled in another module, by outside_test.go. So it may import nothing internal.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/wicktest"
)

// patience is long, so that only a hang fails a test.
const patience = 2 * time.Minute

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// echo is a service that sends every stream back.
func echo(node *intake.Node) {
	for {
		stream, err := node.Accept()
		if err != nil {
			return
		}
		go func() {
			defer stream.Close()
			io.Copy(stream, stream)
		}()
	}
}

// say sends text on a new stream.
func say(t testing.TB, session *wick.Session, text string) *wick.Stream {
	t.Helper()
	stream, err := session.OpenStream(t.Context(), wick.Interactive)
	check(t, err)
	check(t, stream.SetDeadline(time.Now().Add(patience)))
	_, err = io.WriteString(stream, text)
	check(t, err)
	check(t, stream.CloseWrite())
	return stream
}

func expect(t testing.TB, stream io.Reader, want string) {
	t.Helper()
	got, err := io.ReadAll(stream)
	if err != nil || string(got) != want {
		t.Fatalf("got %q and %v, want %q", got, err, want)
	}
}

func TestAnEchoThroughLoss(t *testing.T) {
	t.Parallel()
	network := wicktest.Start(t, wicktest.Options{Loss: 0.1, Serve: echo})
	session := network.Dial(network.Source())
	expect(t, say(t, session, "hello"), "hello")
}

func TestEachFaultHoldsBytesBackUntilItEnds(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*wicktest.Network) (end func()){
		"total loss": func(n *wicktest.Network) func() {
			n.SetLoss(1)
			return func() { n.SetLoss(0) }
		},
		"a layer of relays": func(n *wicktest.Network) func() { return crash(n, n.Relays[1]) },
		"every gateway":     func(n *wicktest.Network) func() { return crash(n, n.Gateways) },
		"the service":       func(n *wicktest.Network) func() { return crash(n, n.Nodes) },
	}
	for name, begin := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := wicktest.Start(t, wicktest.Options{Serve: echo})
			session := network.Dial(network.Source())
			end := begin(network)
			stream := say(t, session, "hello")
			meanwhile, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			if err := stream.WaitSaved(meanwhile); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("during the fault, waiting for the service gives %v", err)
			}
			end()
			expect(t, stream, "hello")
		})
	}
}

func crash(n *wicktest.Network, machines []*wicktest.Machine) (restart func()) {
	n.Crash(machines...)
	return func() { n.Restart(machines...) }
}

func TestASessionOutlivesEachNodeOfThree(t *testing.T) {
	t.Parallel()
	network := wicktest.Start(t, wicktest.Options{Nodes: 3, Service: intake.Config{Handle: echoWhole}})
	session := network.Dial(network.Source())
	for i, node := range network.Nodes {
		network.Crash(node)
		if network.Node(i) != nil {
			t.Fatal("the node is still there")
		}
		text := fmt.Sprint("without node ", i)
		expect(t, io.LimitReader(say(t, session, text), int64(len(text))), text)
		network.Restart(node)
	}
}

// echoWhole echoes short texts in the commit that takes them, so no crash can come between.
func echoWhole(tx *wick.Tx) error {
	for _, stream := range tx.Status().Streams {
		text := tx.Peek(stream.ID)
		if len(text) == 0 || tx.Status().State != wick.Open {
			continue
		}
		if _, err := tx.Write(stream.ID, text); err != nil {
			return err
		}
		if err := tx.Release(stream.ID, len(text)); err != nil {
			return err
		}
	}
	return nil
}

func TestBothEndsCanBeConfiguredByLiterals(t *testing.T) {
	t.Parallel()
	network := wicktest.Start(t, wicktest.Options{})
	network.Crash(network.Nodes...)
	files := network.NodeConfig(0)
	node, err := intake.Listen(t.Context(), intake.Config{
		Identity: files.Identity, Network: files.Network, Listen: files.Listen, Log: files.Log,
		Key: files.Key, Dir: files.Dir, Cluster: files.Cluster, Capacity: 32, NoArchive: true,
	})
	check(t, err)
	defer node.Close()
	go http.Serve(node, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.URL.Path) }))

	published := network.Source().Network
	authority := published.Authorities[0]
	gateway := published.Gateways[0]
	cfg := wick.Config{Dir: t.TempDir(), Key: [32]byte{1}, Proxy: wick.NoProxy, Network: &wick.Network{
		Hold:        5 * time.Millisecond,
		KeyLifetime: time.Hour,
		Authorities: []wick.Peer{{Address: authority.Address, Identity: authority.Identity}},
		Gateways:    []wick.Peer{{Address: gateway.Address, Identity: gateway.Identity}},
	}}
	answer, err := io.ReadAll(say(t, network.Dial(cfg), "GET /hello HTTP/1.0\r\n\r\n"))
	if err != nil || !strings.HasSuffix(string(answer), "/hello") {
		t.Errorf("got %q and %v", answer, err)
	}
}

func TestALiteralIsCheckedLikeAFile(t *testing.T) {
	t.Parallel()
	cfg := wick.Config{Dir: t.TempDir(), Key: [32]byte{1}, Network: &wick.Network{Hold: time.Second, KeyLifetime: time.Hour}}
	if _, err := wick.Dial(t.Context(), wick.Address{}, cfg); err == nil || !strings.Contains(err.Error(), "authority") {
		t.Errorf("a network with no authority gives %v", err)
	}
	if _, err := intake.Listen(t.Context(), intake.Config{}); err == nil || !strings.Contains(err.Error(), "identity") {
		t.Errorf("a node with no identity gives %v", err)
	}
}

func TestTheCollectorIsLeftAlone(t *testing.T) {
	const ours = 250
	defer debug.SetGCPercent(debug.SetGCPercent(ours))
	network := wicktest.Start(t, wicktest.Options{Serve: echo})
	text := strings.Repeat("0123456789", 1000)
	session := network.Dial(network.Source())
	for start := time.Now(); time.Since(start) < 1500*time.Millisecond; { // programs steer it once a second
		expect(t, say(t, session, text), text)
	}
	if now := debug.SetGCPercent(ours); now != ours {
		t.Errorf("GOGC has gone from %d to %d", ours, now)
	}
}

// BenchmarkAWholeTest times a network's start, a session's opening and one echo.
func BenchmarkAWholeTest(b *testing.B) {
	for _, options := range []wicktest.Options{{Nodes: 1}, {Nodes: 1, Loss: 0.1}, {Nodes: 3}} {
		b.Run(fmt.Sprintf("nodes=%d,loss=%v", options.Nodes, options.Loss), func(b *testing.B) {
			options.Serve = echo
			var starting time.Duration
			for b.Loop() {
				began := time.Now()
				network := wicktest.Start(b, options)
				starting += time.Since(began)
				expect(b, say(b, network.Dial(network.Source()), "hello"), "hello")
			}
			b.ReportMetric(starting.Seconds()/float64(b.N), "s/start")
		})
	}
}

// A bulk stream's window is larger than one write to the intake's store.
func TestAServiceWritesAWholeWindowAtOnce(t *testing.T) {
	t.Parallel()
	written := make(chan error, 1)
	network := wicktest.Start(t, wicktest.Options{Serve: func(node *intake.Node) {
		conn, err := node.Accept()
		if err == nil {
			_, err = conn.Write(make([]byte, 12<<20))
		}
		written <- err
	}})
	stream, err := network.Dial(network.Source()).OpenStream(t.Context(), wick.Bulk)
	if err == nil {
		_, err = stream.Write([]byte("send it"))
	}
	if err == nil {
		err = <-written
	}
	if err != nil {
		t.Fatal(err)
	}
}
