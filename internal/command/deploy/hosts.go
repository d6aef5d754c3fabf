// Package deploy is `wick network`: it turns an administrator's list of hosts into every machine's
// files, has authorities replaced, and says how each node is. docs/deploy.md is its guide.
//
// All its files are in the folder of the list:
//
//	hosts.toml, desk-files/          what the administrator writes
//	keys/, service.key               made once and then kept; secret
//	network.toml, roster.toml        for the whole network; a guest is sent them
//	stanza.toml                      what a guest sends
//	machines/, install.sh            made afresh each time; secret
//	founders                         which desks have yet to lay out the first spool
//
// It promises never to replace or delete a key or a file that it did not write, and never to change a running network's authorities
// without their signatures.
package deploy

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/command/forward"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
)

const (
	linkPort    = "4700"
	clusterPort = "4800"
	webPort     = "443"

	// authorityTier stands for an authority, which is on no path and so has no tier.
	authorityTier = directory.IntakeTier + 1
)

// roles are the tiers' names in a stanza.
var roles = []string{"relay:1", "relay:2", "relay:3", "gateway", "intake", "authority"}

var hostsFormat = version.Format{Name: "list of hosts", Newest: 3}

// hostName admits names and IPv4 addresses, and nothing that a shell or a path would misread.
var hostName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]*$`)

// hostsFile is the administrator's list. docs/deploy/hosts.toml explains it.
type hostsFile struct {
	Version     int      `toml:"version"`
	Authorities []string `toml:"authorities"`
	Layer1      []string `toml:"layer1"`
	Layer2      []string `toml:"layer2"`
	Layer3      []string `toml:"layer3"`
	Gateways    []string `toml:"gateways"`
	Desks       []string `toml:"desks"`
	Services    []string `toml:"services"` // intake nodes that run `wick serve`, in place of desks
	Cell        uint8    `toml:"cell"`

	Operator   string              `toml:"operator"`
	Sites      map[string][]string `toml:"sites"` // the hosts of each
	BucketSite string              `toml:"bucket_site"`

	Hold string `toml:"hold"`
	// Has idle sessions doze, so that at "5m" one costs a fifteenth of the traffic. Off because each then gives a thirtieth of the
	// cover. Set it only for a crowd that `wick network plan --quiet-slot` finds large enough. See journal/dozing.md.
	QuietSlot settings.Duration `toml:"quiet_slot"`
	// Lets browsers, and sources behind strict firewalls, reach the gateways; the gain was not measured. Off because each gateway then
	// needs a certificate that browsers trust. Set it to publish the page. See journal/websocket.md.
	Web bool `toml:"web"`

	Node    map[string]any   `toml:"node"`
	Intake  map[string]any   `toml:"intake"`
	Desk    map[string]any   `toml:"desk"`
	Service forward.Settings `toml:"service"`

	Guests []stanza `toml:"guest"`
}

// A stanza is all that is public of one node.
type stanza struct {
	Role string `toml:"role"`
	directory.Peer
	Web     string `toml:"web,omitempty"`
	Service string `toml:"service,omitempty"`
	Cell    uint8  `toml:"cell,omitempty"`
	directory.Domain
}

func (s stanza) tier() int { return slices.Index(roles, s.Role) }

func (s stanza) check() error {
	service, err := hex.DecodeString(s.Service)
	switch {
	case s.tier() < 0:
		return fmt.Errorf("its role is not one of %s", strings.Join(roles, ", "))
	case s.Identity == link.Key{}:
		return errors.New("it has no identity")
	case s.tier() == directory.IntakeTier && (err != nil || len(service) != len(directory.Node{}.Service)):
		return errors.New("it names no service")
	}
	return s.Domain.Check()
}

// A machine is one of the administrator's own nodes. Up to three may share a host: see shared.go.
type machine struct {
	stanza
	host string
	port string

	service bool // it is an intake node that runs `wick serve`
	shared  bool // its host has other nodes
	newKey  bool // this run has made its identity
}

// A folder is an administrator's, with its list read.
type folder struct {
	dir       string
	hostsPath string
	hosts     hostsFile
	machines  []*machine // in the order in which they are installed
}

func openFolder(hostsPath string) (*folder, error) {
	text, err := os.ReadFile(hostsPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no %s; copy docs/deploy/hosts.toml to a new folder, put in your hosts, and run this there", hostsPath)
	}
	if err != nil {
		return nil, err
	}
	f := &folder{dir: filepath.Dir(hostsPath), hostsPath: hostsPath, hosts: hostsFile{Web: true}}
	if err := settings.DecodeVersioned(text, hostsFormat, &f.hosts); err != nil {
		return nil, fmt.Errorf("%s: %w", hostsPath, err)
	}
	if err := f.listMachines(); err != nil {
		return nil, fmt.Errorf("%s: %w", hostsPath, err)
	}
	if err := f.checkGuests(); err != nil {
		return nil, fmt.Errorf("%s: %w", hostsPath, err)
	}
	return f, nil
}

func (f *folder) path(names ...string) string {
	return filepath.Join(f.dir, filepath.Join(names...))
}

func (f *folder) listMachines() error {
	h := f.hosts
	switch {
	case len(h.Desks) > 0 && len(h.Services) > 0:
		return errors.New("a folder has one address, so it lists desks or services; put the others in a folder of their own, and run `wick network join` there")
	case len(h.Services) > 0 && len(h.Service.To) == 0:
		return errors.New(`the services have no server; add a table [service] with a line such as to = ["127.0.0.1:8080"]`)
	case len(h.Services) == 0 && len(h.Service.To) > 0:
		return errors.New("[service] names servers, and services lists no machine; list one, or remove the table")
	}
	byTier := [][]string{h.Layer1, h.Layer2, h.Layer3, h.Gateways, slices.Concat(h.Desks, h.Services), h.Authorities}
	// The authorities come first, so that a new node finds itself on the roster when it starts.
	for _, tier := range []int{authorityTier, 0, 1, 2, directory.GatewayTier, directory.IntakeTier} {
		for _, address := range byTier[tier] {
			if err := f.addMachine(tier, strings.ToLower(address)); err != nil {
				return err
			}
		}
	}
	return f.placeMachines()
}

func (f *folder) addMachine(tier int, address string) error {
	host, port, _ := strings.Cut(address, ":")
	port = cmp.Or(port, linkPort)
	number, err := strconv.ParseUint(port, 10, 16)
	switch {
	case !hostName.MatchString(host) || err != nil || number == 0:
		return fmt.Errorf(`%q is not a host; write a name or an IPv4 address, with a port if need be, such as "relay.example.org:4700"`, address)
	case tier == directory.GatewayTier && f.hosts.Web && port == webPort:
		return fmt.Errorf("%s needs port 443 for WebSocket; take the port off its name, or set web = false", host)
	}
	m := &machine{host: host, port: port}
	m.Role = roles[tier]
	m.Address = net.JoinHostPort(host, port)
	if tier == directory.GatewayTier && f.hosts.Web {
		m.Web = "wss://" + host + "/"
	}
	if tier == directory.IntakeTier {
		m.Cell = f.hosts.Cell
		m.service = len(f.hosts.Services) > 0
	}
	if err := f.share(m); err != nil {
		return err
	}
	f.machines = append(f.machines, m)
	return nil
}

func (f *folder) checkGuests() error {
	for _, guest := range f.hosts.Guests {
		if err := guest.check(); err != nil {
			return fmt.Errorf("the [[guest]] at %q: %w; ask for the stanza again, as `wick network join` wrote it", guest.Address, err)
		}
	}
	taken := make(map[string]bool)
	for _, s := range f.stanzas() {
		if taken[s.Address] {
			return fmt.Errorf("%s is listed twice; remove the older of the two", s.Address)
		}
		taken[s.Address] = true
	}
	return nil
}

// stanzas returns every node: the administrator's own, and then the guests.
func (f *folder) stanzas() (all []stanza) {
	for _, m := range f.machines {
		all = append(all, m.stanza)
	}
	return append(all, f.hosts.Guests...)
}

func (f *folder) own(tier int) []*machine {
	return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return m.tier() != tier })
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
