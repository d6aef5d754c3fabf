package main

// The machines of a run in virtual time. Each program is goroutines of this process: see programs_test.go.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/base/when"
	hop "example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/memnet"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

type oneProcess struct {
	*wiring
	t    *testing.T
	loss float64 // at each hop

	w           *world
	service     *testservice.Service
	hops        map[*node]*testnet.Node
	intakes     map[*node]intake.Config
	certificate tls.Certificate // every desk's
	stillness   when.Mutex      // held by whoever has waited for all else to rest
}

// useOneProcess must come first in a test in virtual time, which has the recorder's globals to itself.
func useOneProcess(t *testing.T, loss float64) {
	m := &oneProcess{wiring: newWiring(&node{name: "home"}), t: t, loss: loss, hops: map[*node]*testnet.Node{}, intakes: map[*node]intake.Config{}}
	machines = m
	netio.Swap(m.wiring)
	web.Transport.(*http.Transport).DialContext = netio.Dial
	origin = time.Now()
	stretching = make(chan struct{}, cap(stretching)) // a wait on one from outside the bubble would stop its clock
	t.Setenv("ALL_PROXY", "")
	t.Setenv("all_proxy", "")
}

func (m *oneProcess) build(w *world) {
	m.w = w
	must(os.MkdirAll(filepath.Join(w.dir, "logs"), 0o755))
	w.homes = []*node{m.home}
	m.buildNetwork()
	w.bucket = &bucket{dir: filepath.Join(w.dir, "archive")}
	server := virtual.NewTLSServer(nil)
	m.certificate = server.TLS.Certificates[0]
	server.Close()
	for i, cfg := range m.service.Configs {
		m.buildDesk(i, cfg)
	}
	var err error
	w.identity, err = age.GenerateX25519Identity()
	must(err)
	w.signMasthead(w.makeKeys())
}

// buildNetwork leaves it stopped, for the recorder to start.
func (m *oneProcess) buildNetwork() {
	w := m.w
	options := testnet.Options{Hold: 450 * time.Millisecond, Loss: m.loss, Authorities: 1, Cells: w.cells, Intakes: w.nodesPerCell}
	authority := &node{name: "authority", role: "authority"}
	options.AuthorityDial = m.dialer(authority)
	options.Hooks = func(nd *testnet.Node) hop.Hooks { return hop.Hooks{Dial: m.dialer(m.owner(nd.Address))} }
	m.service = testservice.New(m.t, options, intake.Config{})
	must(m.service.Net.Close())
	w.network = m.service.Net.NetworkFile
	w.address = m.service.Address.String()
	add := func(n *node, nd *testnet.Node) {
		m.hops[n] = nd
		m.own(n, nd.Address)
		w.nodes = append(w.nodes, n)
	}
	add(authority, m.service.Net.Authorities[0])
	for tier, role := range []string{"relay:1", "relay:2", "relay:3", directory.GatewayTier: "gateway"} {
		for i, nd := range m.service.Net.Tiers[tier] {
			add(&node{name: fmt.Sprintf("%s%c", role, 'a'+i), role: role}, nd)
		}
	}
}

func (m *oneProcess) buildDesk(i int, cfg intake.Config) {
	w := m.w
	n := &node{name: fmt.Sprintf("desk%d%c", cfg.Cell, 'a'+i%w.nodesPerCell), role: "desk", cell: int(cfg.Cell), ip: fmt.Sprintf("127.7.0.%d", i+1)}
	n.etc = filepath.Join(w.dir, n.name, "etc")
	write(filepath.Join(n.etc, "desk.crt"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: m.certificate.Certificate[0]})))
	must(os.Rename(cfg.Dir, n.spool()))
	cfg.Dir = n.spool()
	cfg.DialContext = m.dialer(n)
	m.intakes[n] = cfg
	m.own(n, cfg.Listen, cfg.Cluster, deskAddress(n), bucketAddress(n))
	listener, err := netio.Listen("tcp", bucketAddress(n))
	must(err)
	go http.Serve(listener, w.bucket)
	w.nodes = append(w.nodes, n)
	w.desks = append(w.desks, n)
}

func deskAddress(n *node) string { return n.ip + ":8443" }

// bucketAddress is where one desk reaches the bucket. The bucket's client takes no dialer, so only that tells whose a connection is.
func bucketAddress(n *node) string { return n.ip + ":9000" }

// trustDesks returns how a program checks a desk's certificate.
func (m *oneProcess) trustDesks() *tls.Config {
	leaf, err := x509.ParseCertificate(m.certificate.Certificate[0])
	must(err)
	roots := x509.NewCertPool()
	roots.AddCert(leaf)
	return &tls.Config{RootCAs: roots, ServerName: leaf.DNSNames[0]}
}

// An invocation is a command line, and where it runs.
type invocation struct {
	machine *node
	folder  string // the working one
	args    []string
	in      io.Reader
	out     io.Writer
}

// invoke gives a command that names no node a machine of its own.
func (m *oneProcess) invoke(cmd *exec.Cmd) invocation {
	c := invocation{machine: new(node), folder: cmd.Dir, args: cmd.Args, out: cmd.Stdout}
	if c.args[0] != "ip" {
		return c
	}
	name := c.args[3] // after "ip netns exec"
	c.args = c.args[4:]
	if named := m.w.those(func(n *node) bool { return n.name == name }); len(named) > 0 {
		c.machine = named[0]
	}
	return c
}

func (m *oneProcess) execute(ctx context.Context, cmd *exec.Cmd) error {
	if cmd.Args[0] == "cp" {
		return cmd.Run()
	}
	c := m.invoke(cmd)
	run, _ := m.program(c)
	return run(ctx, c)
}

// A running is a program that has been spawned.
type running struct {
	invocation
	m    *oneProcess
	disk string // the folder that it writes, if any
	stop func()
	done chan struct{}

	killed atomic.Bool // from then on, what it prints is dropped
	wake   func()      // while it is paused

	mu     sync.Mutex
	plug   func() // once it has been killed
	exited bool
}

func (m *oneProcess) spawn(cmd *exec.Cmd) *task {
	p := &running{invocation: m.invoke(cmd), m: m, done: make(chan struct{})}
	run, disk := m.program(p.invocation)
	p.disk = disk
	orders, in := memnet.Pipe()
	out, printed := memnet.Pipe()
	p.in = orders
	p.out = unlessKilled{printed, &p.killed}
	ctx, cancel := context.WithCancel(context.Background())
	p.stop = func() {
		cancel()
		orders.Close()
	}
	status := 0
	go func() {
		defer close(p.done)
		defer printed.Close()
		err := run(ctx, p.invocation)
		p.exit()
		if err != nil && !p.killed.Load() {
			status = 1
			log := m.w.log(filepath.Base(cmd.Stderr.(*os.File).Name()))
			defer log.Close()
			fmt.Fprintln(log, err)
		}
	}()
	wait := func() int {
		<-p.done
		return status
	}
	return &task{in: in, out: out, signal: p.signal, wait: wait}
}

type unlessKilled struct {
	io.Writer
	killed *atomic.Bool
}

func (w unlessKilled) Write(b []byte) (int, error) {
	if w.killed.Load() {
		return len(b), nil
	}
	return w.Writer.Write(b)
}

func (p *running) signal(s syscall.Signal) {
	switch s {
	case syscall.SIGTERM:
		p.stop()
	case syscall.SIGKILL:
		p.kill()
	case syscall.SIGSTOP: // Goroutines cannot be paused. So it is cut off from everybody, and its timers run on.
		p.wake = p.m.cut([]*node{p.machine}, everybody)
	case syscall.SIGCONT:
		if p.wake != nil { // or else it has been restarted meanwhile
			p.wake()
		}
	default:
		panic(fmt.Sprint(p.args, " did not stop")) // which shows the stacks
	}
}

// kill ends a program between two instants. Goroutines cannot be killed, so it is asked to stop. But nobody hears from it again,
// and exit undoes whatever it writes on its way out.
func (p *running) kill() {
	p.m.stillness.Lock()
	defer p.m.stillness.Unlock()
	synctest.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.exited || p.killed.Swap(true) {
		return
	}
	if _, err := os.Stat(p.disk); err == nil {
		sh("", "cp", "-a", "--sparse=always", p.disk, p.disk+".killed")
	}
	p.plug = p.m.unplug(p.machine)
	p.stop()
}

func (p *running) exit() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.exited = true
	if !p.killed.Load() {
		return
	}
	must(os.RemoveAll(p.disk))
	if _, err := os.Stat(p.disk + ".killed"); err == nil {
		must(os.Rename(p.disk+".killed", p.disk))
	}
	p.plug()
}
