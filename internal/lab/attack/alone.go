package attack

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/sphinx"
)

var aloneAttack = Attack{
	Name: "alone", Title: "the service searches all that it has for where its sources are",
	Stage: "real nodes and sources on loopback sockets, with the service in a process of its own", Run: runAlone,
}

// A search is one run of a service whose sources each hold two conversations, from one address and
// under one key.
type search struct {
	// careless is the control: a source says who and where it is, and the service keeps and logs that.
	careless bool

	mu        sync.Mutex
	addresses []net.IP
	mailboxes map[sphinx.Mailbox]bool
	routes    map[issue][layers + 1]uint16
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

var places = []string{"traffic, decrypted", "memory", "disk, as it lies", "spool, decrypted", "log"}

func runAlone(ctx context.Context, s Setting) (findings []Finding, err error) {
	conversations := 2 * s.size(14, 50)
	// Luck passes this less than once in a million runs.
	mostLinked := float64(s.size(50, 20)) / 100
	var found [2]loot
	err = s.stages(
		func(t testnet.T) { found[0] = new(search).run(ctx, t, conversations) },
		func(t testnet.T) { found[1] = (&search{careless: true}).run(ctx, t, conversations) },
	)
	const without = "a source that keeps quiet about itself"
	for _, where := range places {
		findings = append(findings, Finding{What: "addresses and mailboxes in its " + where, Unit: "found", Success: found[0].secrets[where]}.
			within(0, without, found[1].secrets[where]))
	}
	return append(findings,
		Finding{What: "a block's gateway, from its bytes", Unit: "AUC", Chance: 0.5, Success: found[0].gateway}.
			within(0.6, "the header's encryption", found[1].gateway),
		Finding{What: "a source's other conversation, from shared bytes", Unit: "share", Chance: 1 / float64(conversations-1), Success: found[0].linked}.
			within(mostLinked, without, found[1].linked),
	), err
}

func (s *search) run(ctx context.Context, t testnet.T, conversations int) loot {
	s.mailboxes = map[sphinx.Mailbox]bool{}
	s.routes = map[issue][layers + 1]uint16{}
	service := testservice.New(t, testnet.Options{Gateways: 4, Hooks: s.watchGateway}, intake.Config{})
	own := service.Configs[0]
	searched := suspect{service.Net.Tiers[directory.IntakeTier][0].Config, own.Key, own.Dir, t.TempDir(), s.careless}
	process := child.Again(suspectVariable, searched)
	process.Log = searched.file("log")
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { process.Kill() })
	service.Net.Await(t, func(v *directory.View) bool { return len(v.Intakes(service.Address)) > 0 })

	configs := s.converse(ctx, t, service, conversations)
	if err := process.HangUp(ctx); err != nil {
		logged, _ := os.ReadFile(searched.file("log"))
		t.Fatal(err, ", and the service logged: ", string(logged))
	}
	return s.ransack(t, searched, configs)
}

// converse holds the conversations, and returns their sources' settings. Numbers 2n and 2n+1 are one source's.
func (s *search) converse(ctx context.Context, t testnet.T, service *testservice.Service, conversations int) []wick.Config {
	configs := make([]wick.Config, conversations)
	for i := range configs {
		configs[i] = service.Source()
		if i%2 == 0 {
			configs[i].Key[1] = byte(i)
			configs[i].DialContext = s.newAddress()
		} else {
			configs[i].Key = configs[i-1].Key
			configs[i].DialContext = configs[i-1].DialContext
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
	return configs
}

// ransack searches what a suspect has left.
func (s *search) ransack(t testnet.T, searched suspect, configs []wick.Config) loot {
	evidence := func(path string) []byte {
		text, err := readAll(path)
		if err != nil || len(text) == 0 {
			t.Fatal("there is nothing to search in ", path, ": ", err)
		}
		return text
	}
	messages, err := os.ReadFile(searched.file("messages"))
	if err != nil {
		t.Fatal(err)
	}
	read, err := decrypt(searched.Key, configs, slices.Collect(slices.Chunk(messages, sphinx.PayloadSize)))
	if err != nil {
		t.Fatal(err)
	}
	traffic := evidence(searched.file("packets"))
	for _, c := range read {
		traffic = append(traffic, c.plain...)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mailboxes) < len(configs) {
		t.Fatal("the gateways showed only ", len(s.mailboxes), " mailboxes to search for")
	}
	found := loot{secrets: map[string]float64{}, linked: pairUp(read)}
	found.gateway, err = s.guessGateways(read)
	if err != nil {
		t.Fatal(err)
	}
	for i, text := range [][]byte{traffic, evidence(searched.file("memory")), evidence(searched.Spool), evidence(searched.file("spool")), evidence(searched.file("log"))} {
		found.secrets[places[i]] = float64(s.find(text))
	}
	return found
}

// find returns how many of the addresses and mailboxes are in text.
func (s *search) find(text []byte) (found int) {
	has := func(secret []byte) bool {
		return bytes.Contains(text, secret) || bytes.Contains(text, fmt.Appendf(nil, "%x", secret))
	}
	bare := 0
	for _, ip := range s.addresses {
		backwards := slices.Clone(ip.To4()) // as a netip.Addr or an integer lies in memory
		slices.Reverse(backwards)
		found += count(has(ip) || has([]byte(ip.String())))
		bare += count(has(ip.To4()) || has(backwards))
	}
	// Four given bytes turn up by luck in megabytes of ciphertext, but not those of most addresses.
	if bare > len(s.addresses)/2 {
		found = max(found, bare)
	}
	for mailbox := range s.mailboxes {
		found += count(has(mailbox[:]))
	}
	return found
}

// newAddress returns a dialler with a loopback address of its own, which no node's begins like.
func (s *search) newAddress() func(context.Context, string, string) (net.Conn, error) {
	address := net.IPv4(127, 254, byte(100+rand.N(150)), byte(100+rand.N(150)))
	s.addresses = append(s.addresses, address)
	return func(ctx context.Context, network, to string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: address}}).DialContext(ctx, network, to)
	}
}

func (s *search) watchGateway(n *testnet.Node) node.Hooks {
	return node.Hooks{Out: func(next node.Sink) node.Sink {
		return func(p *node.Packet) {
			if n.Tier == directory.GatewayTier && p.Final {
				s.mu.Lock()
				s.mailboxes[p.Mailbox] = true
				s.mu.Unlock()
			}
			next(p)
		}
	}}
}

func (s *search) issued(id wick.SessionID, block wick.IssuedBlock) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.routes[issue{id, uint32(block.ID)}] = block.Route
}

// talk sends messages and reads their echoes, until the service is well stocked.
func (s *search) talk(ctx context.Context, address wick.Address, cfg wick.Config, n int) error {
	message := make([]byte, 256)
	key := cfg.Key
	if !s.careless { // or the source says the same in both of its conversations
		key[2] = byte(n + 1)
	}
	rand.NewChaCha8(key).Read(message)
	if s.careless {
		message = slices.Concat(s.addresses[n/2], message)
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
	const wellStocked = 48
	for echoed := false; !echoed || session.Status().Stock < wellStocked; echoed = true {
		if _, err := st.Write(message); err != nil {
			return err
		}
		if _, err := io.ReadFull(st, message); err != nil {
			return err
		}
	}
	return nil
}

// readAll returns the file, or those in the folder, without the zeros that databases set aside at their ends.
func readAll(root string) (all []byte, err error) {
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var text []byte
			text, err = os.ReadFile(path)
			all = append(all, bytes.TrimRight(text, "\x00")...)
		}
		return err
	})
	return all, err
}
