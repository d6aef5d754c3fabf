//go:build slowbugs

package page

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/source"
)

// docs/promises.md: "Constant pacing never varies, in either direction."
//
// At a moment of its choosing, the newsroom sends 200,000 messages of one letter, as fast as the link takes them. The
// page's program files and draws them in the process that keeps the clock. A
// watcher of the link times the packets. The program has two threads, as on a small laptop.
func TestANewsroomCannotShakeAConstantSourcesClock(t *testing.T) {
	if network := os.Getenv("CLOCK_NETWORK"); network != "" {
		serveAConstantSource(t, network)
		return
	}
	before, during, after := watchAFlood(t)
	b := before[len(before)*9/10]
	a := max(during[len(during)*9/10], after[len(after)*9/10])
	if a > 3*b && a > b+2*time.Millisecond {
		t.Errorf("a watcher of the link sees when the newsroom acted: one pull in ten is late by %v, where it was %v", a, b)
	}
}

func TestAFloodOfRepliesHoldsUpNoPullAtAll(t *testing.T) {
	if known.Sometimes(t, "504", "a pull is late") {
		return
	}
	before, during, _ := watchAFlood(t)
	a := slices.Max(during)
	b := slices.Max(before)
	if a > b*3/2+2*time.Millisecond {
		t.Errorf("a watcher of the link sees when the newsroom acted: a pull is late by %v, where the worst was %v", a, b)
	}
}

// watchAFlood returns how late the pulls were, least first.
func watchAFlood(t *testing.T) (before, during, after []time.Duration) {
	const messages = 200_000
	var left atomic.Int64
	flood := func(tx *wick.Tx) error {
		for _, st := range tx.Status().Streams {
			var frames []byte
			if st.Written == 0 {
				frames = format.Encode(format.Welcome{Conversation: [16]byte{1}})
			}
			reply := format.Entry{Kind: format.Reply, Body: []byte("x")}
			for range min(int(left.Load()), st.Room/len(format.Encode(reply))) {
				reply.ID = format.EntryID(left.Add(-1) + 1)
				frames = format.Append(frames, reply)
			}
			if frames != nil {
				_, err := tx.Write(st.ID, frames)
				return err
			}
		}
		return nil
	}
	var session atomic.Pointer[wick.SessionID]
	service := testservice.Start(t, testnet.Options{}, intake.Config{
		Handle: func(tx *wick.Tx) error {
			session.Store(new(tx.Session().ID()))
			return flood(tx)
		},
		Answer: func(tx *wick.Tx, _ []byte) ([]byte, error) { return nil, flood(tx) },
	})
	watcher := watchLink(t)
	program := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestANewsroomCannotShakeAConstantSourcesClock$")
	program.Env = append(os.Environ(), "GOMAXPROCS=2", "CLOCK_NETWORK="+service.Net.NetworkFile,
		"CLOCK_ADDRESS="+service.Address.String(), "CLOCK_PROXY="+watcher.url, "CLOCK_DIR="+t.TempDir())
	out := must.Get(program.StdoutPipe())(t)
	must.Succeed(t, program.Start())
	t.Cleanup(func() { program.Wait() })
	url := strings.TrimSpace(must.Get(bufio.NewReader(out).ReadString('\n'))(t))
	go followThread(t.Context(), url)

	const watch = 30 * time.Second
	before = watcher.lateness(watch)
	left.Store(messages)
	must.Get(service.Nodes[0].Call(t.Context(), *session.Load(), nil))(t)
	during = watcher.lateness(watch)
	after = watcher.lateness(watch)

	tell := func(late []time.Duration) string {
		return fmt.Sprintf("%d pulls, late by %v at the median, %v at the 90th percentile and %v at most", len(late), late[len(late)/2], late[len(late)*9/10], late[len(late)-1])
	}
	t.Logf("before: %s\nduring: %s\nafter:  %s\n%d messages were still to go", tell(before), tell(during), tell(after), left.Load())
	return before, during, after
}

// serveAConstantSource is `lanternpost`, once its source has begun with constant pacing.
func serveAConstantSource(t *testing.T, network string) {
	client := source.New(os.Getenv("CLOCK_DIR"), must.Get(wick.LoadNetwork(network))(t))
	client.Proxy = os.Getenv("CLOCK_PROXY")
	address := must.Get(wick.ParseAddress(os.Getenv("CLOCK_ADDRESS")))(t)
	must.Succeed(t, client.Enter(t.Context(), source.Entrance{Address: address, Constant: true}.Draw()))
	server := must.Get(Listen(client, 0, ""))(t)
	fmt.Println(server.URL())
	server.Serve(t.Context())
}

// followThread does what live.js does.
func followThread(ctx context.Context, url string) {
	versionOf := regexp.MustCompile(`data-version="(\w+)"`)
	for version := ""; ctx.Err() == nil; {
		response, err := http.Get(url + "thread?after=" + version)
		if err != nil {
			return
		}
		start := make([]byte, 2000)
		io.ReadFull(response.Body, start)
		io.Copy(io.Discard, response.Body)
		response.Body.Close()
		if found := versionOf.FindSubmatch(start); found != nil {
			version = string(found[1])
		}
	}
}

// A linkWatcher is a SOCKS5 proxy that has the kernel time the pulls going up.
type linkWatcher struct {
	url string

	mu    sync.Mutex
	times []time.Time
}

func watchLink(t *testing.T) *linkWatcher {
	ln := must.Get(netio.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { ln.Close() })
	w := &linkWatcher{url: "socks5://" + ln.Addr().String()}
	go func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			go w.carry(c.(*net.TCPConn))
		}
	}()
	return w
}

func (w *linkWatcher) carry(near *net.TCPConn) {
	defer near.Close()
	b := make([]byte, 1<<16)
	near.Read(b)
	near.Write([]byte{5, 0})
	io.ReadFull(near, b[:10])
	far, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IP(slices.Clone(b[4:8])), Port: int(binary.BigEndian.Uint16(b[8:]))})
	if err != nil {
		return
	}
	defer far.Close()
	near.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	go io.Copy(near, far)

	raw, _ := near.SyscallConn()
	raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
	control := make([]byte, 64)
	stamp := control[unix.CmsgLen(0):]
	for {
		var n int
		raw.Read(func(fd uintptr) bool {
			n, _, _, _, err = unix.Recvmsg(int(fd), b, control, 0)
			return err != unix.EAGAIN
		})
		if err != nil || n <= 0 {
			return
		}
		far.Write(b[:n])
		// What keeps the clock is a pull, perhaps with the last byte of a packet. The pieces before are longer.
		if n < 100 {
			w.mu.Lock()
			w.times = append(w.times, time.Unix(int64(binary.NativeEndian.Uint64(stamp)), 1000*int64(binary.NativeEndian.Uint32(stamp[8:]))))
			w.mu.Unlock()
		}
	}
}

// lateness watches for so long, and returns how far each pull was behind the clock, least first.
func (w *linkWatcher) lateness(watch time.Duration) (best []time.Duration) {
	w.mu.Lock()
	w.times = nil
	w.mu.Unlock()
	time.Sleep(watch)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, tick := range w.times { // the clock's phase is that which leaves them least late
		var late []time.Duration
		for _, at := range w.times {
			late = append(late, (at.Sub(tick)%mixnet.PadInterval+mixnet.PadInterval)%mixnet.PadInterval)
		}
		slices.Sort(late)
		if best == nil || sum(late) < sum(best) {
			best = late
		}
	}
	return best
}

func sum(all []time.Duration) (total time.Duration) {
	for _, d := range all {
		total += d
	}
	return total
}
