package attack

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/directory"
	"example.org/wick/internal/node"
	"example.org/wick/internal/testnet"
	"example.org/wick/internal/testservice"
	"example.org/wick/sphinx"
)

var aloneAttack = Attack{
	Name: "alone", Title: "the service searches all that it has for where its sources are",
	Stage: realStage, Run: runAlone,
}

// A search is one run of a service whose sources each hold two conversations, from one address and
// under one key.
type search struct {
	// careless is the control: a source says who and where it is, and the service keeps and logs that.
	careless bool

	mu        sync.Mutex
	addresses []masked
	mailboxes map[masked]bool
	gateways  map[issue]sphinx.NodeID
	packets   []byte   // as they were on the service's links
	messages  [][]byte // as it unwrapped them
}

// A masked secret has its bits flipped, so that the lab's own copy is not found in memory.
type masked string

func flip(b []byte) []byte {
	b = bytes.Clone(b)
	for i := range b {
		b[i] = ^b[i]
	}
	return b
}

// An issue names a block.
type issue struct {
	session wick.SessionID
	number  uint32
}

// A loot is what a search found.
type loot struct {
	secrets         map[string]float64 // how many addresses and mailboxes, by where
	gateway, linked float64
}

var places = []string{"traffic, decrypted", "memory", "disk", "log"}

func runAlone(ctx context.Context, s Setting) (findings []Finding, err error) {
	conversations := 2 * s.size(8, 50)
	var found [2]loot
	for i := range found {
		err = errors.Join(err, s.stage(func(t testnet.T) { found[i] = (&search{careless: i == 1}).run(ctx, t, conversations) }))
	}
	const without = "a source that keeps quiet about itself"
	for _, where := range places {
		findings = append(findings, Finding{What: "addresses and mailboxes in its " + where, Unit: "found", Success: found[0].secrets[where]}.
			within(0, without, found[1].secrets[where]))
	}
	return append(findings,
		Finding{What: "a block's gateway, from its bytes", Unit: "AUC", Chance: 0.5, Success: found[0].gateway}.
			within(0.6, "the header's encryption", found[1].gateway),
		Finding{What: "a source's other conversation, from shared bytes", Unit: "share", Chance: 1 / float64(conversations-1), Success: found[0].linked}.
			within(0.65, without, found[1].linked),
	), err
}

func (s *search) run(ctx context.Context, t testnet.T, conversations int) loot {
	s.mailboxes, s.gateways = map[masked]bool{}, map[issue]sphinx.NodeID{}
	dir := t.TempDir()
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	service := testservice.New(t, testnet.Options{Gateways: 4, Hooks: s.watchGateway}, intake.Config{
		Handle: func(tx *wick.Tx) error { return s.serve(tx, log) },
		Hooks:  node.Hooks{In: s.record, Out: s.record, Read: s.read, Log: log},
	})
	service.Configs[0].Log = slog.LevelDebug
	service.Start()

	configs := make([]wick.Config, conversations)
	for i := range configs {
		if configs[i] = service.Source(); i%2 == 0 {
			configs[i].Key[1], configs[i].DialContext = byte(i), s.newAddress()
		} else {
			configs[i].Key, configs[i].DialContext = configs[i-1].Key, configs[i-1].DialContext
		}
		configs[i].Trace = &wick.Trace{Issued: s.issued}
	}
	var talks sync.WaitGroup
	for i, cfg := range configs {
		talks.Go(func() {
			if err := s.talk(ctx, service.Address, cfg, i); err != nil {
				t.Error(err)
			}
		})
	}
	talks.Wait()

	// With all else stopped and collected, what is left in this process is the service.
	err = service.Net.Close()
	memory, dumpErr := dumpMemory(filepath.Join(dir, "memory"))
	service.Stop(0)
	disk, diskErr := readAll(service.Configs[0].Dir)
	logged, logErr := os.ReadFile(log.Name())
	read, readErr := decrypt(service.Configs[0].Key, configs, s.messages)
	if err := errors.Join(err, dumpErr, diskErr, logErr, readErr); err != nil {
		t.Fatal(err)
	}
	traffic := s.packets
	for _, c := range read {
		traffic = append(traffic, c.plain...)
	}
	found := loot{map[string]float64{}, s.guessGateways(read), pairUp(read)}
	for i, text := range [][]byte{traffic, memory, disk, logged} {
		for _, secret := range s.secrets() {
			found.secrets[places[i]] += float64(count(bytes.Contains(text, secret) || bytes.Contains(text, fmt.Appendf(nil, "%x", secret))))
		}
	}
	return found
}

func (s *search) secrets() (secrets [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, address := range s.addresses {
		ip := net.IP(flip([]byte(address)))
		secrets = append(secrets, ip, []byte(ip.String()))
	}
	for mailbox := range s.mailboxes {
		secrets = append(secrets, flip([]byte(mailbox)))
	}
	return secrets
}

// newAddress returns a dialler with a loopback address of its own, which no node's begins like.
func (s *search) newAddress() func(context.Context, string, string) (net.Conn, error) {
	address := flip(net.IPv4(127, 254, byte(100+rand.N(150)), byte(100+rand.N(150))))
	s.addresses = append(s.addresses, masked(address))
	return func(ctx context.Context, network, to string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: flip(address)}}).DialContext(ctx, network, to)
	}
}

func (s *search) watchGateway(n *testnet.Node) node.Hooks {
	return node.Hooks{Out: func(next node.Sink) node.Sink {
		return func(p *node.Packet) {
			if n.Tier == directory.GatewayTier && p.Final {
				s.mu.Lock()
				s.mailboxes[masked(flip(p.Mailbox[:]))] = true
				s.mu.Unlock()
			}
			next(p)
		}
	}}
}

func (s *search) record(next node.Sink) node.Sink {
	return func(p *node.Packet) {
		s.packets = append(s.packets, p.Data[:]...)
		next(p)
	}
}

func (s *search) read(message []byte) { s.messages = append(s.messages, bytes.Clone(message)) }

func (s *search) issued(id wick.SessionID, block wick.IssuedBlock) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gateways[issue{id, uint32(block.ID)}] = sphinx.NodeID(block.Route[gatewayTier])
}

func (s *search) hasIssued(block issue) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, ok := s.gateways[block]
	return ok
}

func (s *search) serve(tx *wick.Tx, log *os.File) error {
	for _, st := range tx.Status().Streams {
		if said := tx.Peek(st.ID); s.careless && len(said) > 0 {
			tx.Put(fmt.Sprintf("said/%x", said[:min(len(said), 100)]), said)
			fmt.Fprintf(log, "%x\n", said)
		}
	}
	return testservice.Echo(tx)
}

// talk sends messages and reads their echoes, until the source has made a stock or two of blocks.
func (s *search) talk(ctx context.Context, address wick.Address, cfg wick.Config, n int) error {
	message, key := make([]byte, 256), cfg.Key
	if !s.careless {
		key[2] = byte(n + 1)
	}
	rand.NewChaCha8(key).Read(message)
	if s.careless {
		message = slices.Concat(s.secrets()[n/2*2], message)
	}
	ctx, cancel := context.WithTimeout(ctx, testservice.Patience)
	defer cancel()
	session, err := wick.Dial(ctx, address, cfg)
	if err != nil {
		return err
	}
	defer session.Close()
	st, err := session.OpenStream(ctx, wick.Interactive)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { session.Close() })()
	for !s.hasIssued(issue{session.ID(), 100}) {
		if _, err := st.Write(message); err != nil {
			return err
		}
		if _, err := io.ReadFull(st, message); err != nil {
			return err
		}
	}
	return nil
}

func dumpMemory(path string) ([]byte, error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for range 3 { // pools and finalizers each keep things for one more round
		runtime.GC()
	}
	debug.WriteHeapDump(f.Fd())
	return os.ReadFile(path)
}

// readAll returns the files under dir, without the zeros that databases set aside at their ends.
func readAll(dir string) (all []byte, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var text []byte
			text, err = os.ReadFile(path)
			all = append(all, bytes.TrimRight(text, "\x00")...)
		}
		return err
	})
	return all, err
}
