package attack

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os/exec"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

const (
	homes = 200
	// queueLength is what a home's link buffers, in milliseconds. An echo counts as no later than that, even if it is lost.
	queueLength = 50
	// pathNoise is the mean of the exponential delay that a far pinger's own path adds, in milliseconds.
	pathNoise       = 3
	pingsEachSecond = 5
)

// A town is so many addresses on the loopback of a network namespace. Each has an access link with
// a plain queue, of one speed down and a quarter of that up.
type town struct {
	kbit  int // down
	began time.Time

	mu     sync.Mutex
	echoes [homes][]echo
}

// An echo is when a ping left, in seconds, and how long it took, in milliseconds. The service
// does not know how much of that was spent on the home's own link.
type echo struct{ at, took, onLink float64 }

func addressOf(home int) net.IP { return net.IPv4(127, 251, 0, byte(home+1)) }

func dialFrom(ip net.IP) func(context.Context, string, string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: ip}}).DialContext
}

// newTown shapes the loopback, which must be that of a new namespace.
func newTown(t testnet.T, mbit int) *town {
	script := "qdisc add dev lo root handle 1: htb direct_qlen 100000\n"
	for i, way := range []struct {
		field        string
		offset, kbit int // of the address in an IP header
	}{{"dst", 16, mbit * 1000}, {"src", 12, mbit * 250}} {
		table := i + 1 // by the address's last byte
		script += fmt.Sprintf("filter add dev lo parent 1: protocol ip prio 1 handle %d: u32 divisor 256\n", table)
		script += fmt.Sprintf("filter add dev lo parent 1: protocol ip prio 1 u32 match ip %s 127.251.0.0/24 hashkey mask 0xff at %d link %d:\n", way.field, way.offset, table)
		for home := range homes {
			class := fmt.Sprintf("1:%x", table<<8+home)
			script += fmt.Sprintf("class add dev lo parent 1: classid %s htb rate %dkbit burst 1 cburst 1 quantum 1500\n", class, way.kbit)
			script += fmt.Sprintf("qdisc add dev lo parent %s bfifo limit %d\n", class, max(way.kbit*queueLength/8, 16<<10))
			script += fmt.Sprintf("filter add dev lo parent 1: protocol ip prio 1 u32 ht %d:%x: match u32 0 0 flowid %s\n", table, home+1, class)
		}
	}
	tc := exec.Command("sh", "-ec", "ip link set lo up mtu 1500 gso_max_size 16384; tc -batch -")
	tc.Stdin = strings.NewReader(script)
	if out, err := tc.CombinedOutput(); err != nil {
		t.Fatal("this needs iproute2, and the kernel's htb and u32: ", err, ": ", string(out))
	}
	return &town{kbit: mbit * 1000, began: time.Now()}
}

func (w *town) now() float64 { return time.Since(w.began).Seconds() }

// bustle has one of the even homes, at each interval, fill its link one way for so many seconds.
func (w *town) bustle(s *spy, every time.Duration, up bool, seconds func() int) {
	server := must.Get(net.Listen("tcp", "127.0.0.1:0"))(s.t)
	s.t.Cleanup(func() { server.Close() })
	second := make([]byte, w.kbit*125)
	if up {
		second = second[:len(second)/4]
	}
	transfer := func(c net.Conn, sends bool) {
		defer c.Close()
		if !sends {
			io.Copy(io.Discard, c)
			return
		}
		for range seconds() {
			c.Write(second)
		}
	}
	go func() {
		for c, err := server.Accept(); err == nil; c, err = server.Accept() {
			go transfer(c, !up)
		}
	}()
	s.every(every, func(int) {
		go func() {
			c, err := dialFrom(addressOf(2*rand.N(homes/2)))(s.ctx, "tcp", server.Addr().String())
			if err == nil {
				transfer(c, up)
			}
		}()
	})
}

// ping has the service ping every home from now on. The kernel times the echoes, so a busy machine does not blur them.
func (w *town) ping(s *spy) {
	socket := must.Get(net.ListenIP("ip4:icmp", &net.IPAddr{IP: net.IPv4(127, 0, 0, 1)}))(s.t)
	s.t.Cleanup(func() { socket.Close() })
	stampArrivals(s.t, socket)
	const turns = 20
	s.atRandom(time.Second/pingsEachSecond/turns, func(n int) { // a grid would meet only a few phases of a source's clock
		for home := n % turns; home < homes; home += turns {
			w.mu.Lock()
			w.echoes[home] = append(w.echoes[home], echo{w.now(), queueLength, queueLength})
			w.mu.Unlock()
			body := &icmp.Echo{ID: home, Seq: n / turns, Data: binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano()))}
			request, _ := (&icmp.Message{Type: ipv4.ICMPTypeEcho, Body: body}).Marshal(nil)
			socket.WriteTo(request, &net.IPAddr{IP: addressOf(home)})
		}
	})
	go readStamped(socket, func(at time.Time, packet []byte) {
		m, err := icmp.ParseMessage(ipv4.ICMPTypeEcho.Protocol(), packet)
		if err != nil || m.Type != ipv4.ICMPTypeEchoReply {
			return
		}
		e := m.Body.(*icmp.Echo)
		left := time.Unix(0, int64(binary.BigEndian.Uint64(e.Data)))
		onLink := 1000 * at.Sub(left).Seconds()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.echoes[e.ID][e.Seq].took = min(onLink+pathNoise*rand.ExpFloat64(), queueLength)
		w.echoes[e.ID][e.Seq].onLink = min(onLink, queueLength)
	})
}

func stampArrivals(t testnet.T, socket *net.IPConn) {
	socket.SetReadBuffer(8 << 20)
	must.Get(socket.SyscallConn())(t).Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
}

// readStamped yields what follows the IP header of each packet, with the kernel's time, until the socket is closed.
func readStamped(socket *net.IPConn, each func(at time.Time, packet []byte)) {
	packet := make([]byte, 1<<16)
	control := make([]byte, 64)
	stamp := control[unix.CmsgLen(0):]
	for {
		n, _, _, _, err := socket.ReadMsgIP(packet, control)
		if err != nil {
			return
		}
		seconds := int64(binary.NativeEndian.Uint64(stamp))
		micros := int64(binary.NativeEndian.Uint32(stamp[8:]))
		each(time.Unix(seconds, 1000*micros), packet[ipv4.HeaderLen:n])
	}
}

// late returns how long a home's echoes took, on average, between two times.
func (w *town) late(home int, from, to float64) float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	took := []float64{0}
	for _, e := range w.echoes[home] {
		if e.at > from && e.at < to {
			took = append(took, e.took)
		}
	}
	return mean(took)
}

// A weight says how late an echo counts as, given the milliseconds that it took.
type weight func(took float64) float64

func byDelay(took float64) float64 { return took }

// byQuickest counts only the echoes that met almost no noise. A link that is often busy, however briefly, lets few of those through.
func byQuickest(took float64) float64 { return -math.Exp(-10 * took / pathNoise) }

// contrast returns by how many standard errors a home's echoes were later while the service acted than
// otherwise, until a time. If faint, it leaves out the seconds around those in which the link was full.
func (w *town) contrast(home int, until float64, faint bool, weigh weight, acting func(at float64) bool) float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	full := map[int]bool{}
	for _, e := range w.echoes[home] {
		if faint && e.took > queueLength*0.6 {
			full[int(e.at-0.5)] = true
			full[int(e.at+0.5)] = true
		}
	}
	var n, sum [2]float64
	var squares float64
	for _, e := range w.echoes[home] {
		if e.at < until && !full[int(e.at)] {
			side := count(acting(e.at))
			n[side]++
			late := weigh(e.took)
			sum[side] += late
			squares += late * late
		}
	}
	if n[0] == 0 || n[1] == 0 {
		return 0
	}
	all := n[0] + n[1]
	variance := squares/all - math.Pow((sum[0]+sum[1])/all, 2)
	return (sum[1]/n[1] - sum[0]/n[0]) / math.Sqrt(variance*(1/n[0]+1/n[1]))
}

// signal returns by how many microseconds a home's own link held echoes longer while the service acted than
// otherwise. That is all that any statistic has to work with, and luck hardly moves it.
func (w *town) signal(home int, acting func(at float64) bool) float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	var waits [2][]float64
	for _, e := range w.echoes[home] {
		if e.at < w.now()-1 { // or it may still be on its way
			side := count(acting(e.at))
			waits[side] = append(waits[side], e.onLink)
		}
	}
	return 1000 * (mean(waits[1]) - mean(waits[0]))
}
