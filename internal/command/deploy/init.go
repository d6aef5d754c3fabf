package deploy

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/internal/command/limits"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/command/sizing"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/netfile"
	"example.org/wick/sphinx"
)

const stanzaFile = "stanza.toml"

// Init writes the network's files and every machine's, from the list at hostsPath. It keeps every key
// and every node's number. root is the newsroom's root key, or empty if every desk has its certificate.
func Init(hostsPath, root string, out io.Writer) error {
	f, plan, err := prepare(hostsPath, root, out)
	if err != nil {
		return err
	}
	gone, come := f.changedAuthorities(&plan.Network)
	if len(gone) == 1 && len(come) == 1 && f.isProposed(come[0]) { // a revocation or a renewal cannot wait for a guest
		fmt.Fprintf(out, "The authority %s is left out, until its replacement is approved.\n", come[0].Address)
		f.machines = slices.DeleteFunc(f.machines, func(m *machine) bool { return m.Peer == come[0] })
	} else if len(gone)+len(come) > 0 {
		return fmt.Errorf("%s, but sources trust only the authorities in %s; undo that in %s and %s, or run `wick network replace` if you mean it",
			describeChange(gone, come), f.path(netplan.NetworkFile), f.hostsPath, f.path(keysDir))
	}
	if err := f.finish(plan, out); err != nil {
		return err
	}
	if slot := plan.Network.QuietSlot; slot > 0 {
		fmt.Fprintln(out, sizing.CrowdRule(slot))
	}
	if root != "" && slices.ContainsFunc(f.hosts.Guests, f.isOwnCell) {
		fmt.Fprintf(out, "Your other cells' desks need their new keys too: see \"Cells\" in docs/deploy.md.\n")
	}
	return nil
}

// isProposed reports whether an authority waits for its replacement to be approved.
func (f *folder) isProposed(successor directory.Peer) bool {
	p, err := loadProposal(f.path(proposalFile))
	return err == nil && p.Proposed.Successor == successor
}

// isOwnCell reports whether a guest is a desk of this folder's newsroom.
func (f *folder) isOwnCell(guest stanza) bool {
	return slices.ContainsFunc(f.own(directory.IntakeTier), func(m *machine) bool { return m.Service == guest.Service })
}

// prepare makes any keys that are missing, and returns a plan with the list's nodes.
// The authorities in it are those that the network already has, if it exists.
func prepare(hostsPath, root string, out io.Writer) (*folder, *netplan.Plan, error) {
	f, err := openFolder(hostsPath)
	if err != nil {
		return nil, nil, err
	}
	if err := f.checkWhole(); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", hostsPath, err)
	}
	last, err := f.lastPlan()
	if err != nil {
		return nil, nil, err
	}
	if err := f.makeIdentities(out); err != nil {
		return nil, nil, err
	}
	if err := f.certifyDesks(root); err != nil {
		return nil, nil, err
	}
	return f, f.nextPlan(last), nil
}

// checkWhole says what keeps the list from being a whole network.
func (f *folder) checkWhole() error {
	for tier, list := range []string{"layer1", "layer2", "layer3", "gateways", authorityTier: "authorities"} {
		listed := slices.ContainsFunc(f.stanzas(), func(s stanza) bool { return s.tier() == tier })
		if !listed && tier != directory.IntakeTier {
			return fmt.Errorf("the network has no %s; add a host to %s, or a guest's stanza; to take part in someone else's network, run `wick network join`", roles[tier], list)
		}
	}
	return nil
}

// lastPlan returns the files that the last run wrote, or those of a network that has no nodes yet.
func (f *folder) lastPlan() (*netplan.Plan, error) {
	hold, err := time.ParseDuration(f.hosts.Hold)
	if err != nil {
		return nil, fmt.Errorf(`%s: set hold to the mean hold at a relay, such as "450ms"`, f.hostsPath)
	}
	if !exists(f.path(netplan.NetworkFile)) && !exists(f.path(netplan.RosterFile)) {
		return &netplan.Plan{Network: directory.Network{Hold: hold, KeyLifetime: limits.KeyLifetime, QuietSlot: f.hosts.QuietSlot.Duration}}, nil
	}
	last, err := netplan.Load(f.dir)
	if err != nil {
		return nil, fmt.Errorf("%w; copy it back from an authority's /etc/wick", err)
	}
	if last.Network.Hold != hold {
		return nil, fmt.Errorf("%s: the network's hold is %v, and another would strand every source; set it back, or start a new network in a new folder", f.hostsPath, last.Network.Hold)
	}
	if last.Network.QuietSlot != f.hosts.QuietSlot.Duration {
		return nil, fmt.Errorf("%s: the network's quiet_slot is %v, and another would strand every source; set it back, or start a new network in a new folder", f.hostsPath, last.Network.QuietSlot)
	}
	return last, nil
}

// nextPlan puts the list's nodes in place of last's.
func (f *folder) nextPlan(last *netplan.Plan) *netplan.Plan {
	plan := &netplan.Plan{Network: last.Network}
	plan.Network.Gateways = nil
	plan.Network.Web = nil
	plan.Network.Domains = nil

	// A newcomer is not given the number of a node that is leaving, which some authorities still list.
	var highest sphinx.NodeID
	for _, n := range last.Roster.Nodes {
		highest = max(highest, n.ID)
	}
	for _, s := range f.stanzas() {
		if s.tier() == authorityTier {
			if len(last.Network.Authorities) == 0 {
				plan.AddAuthority(s.Peer)
			}
			continue
		}
		if s.Web != "" {
			plan.OfferWeb(s.Identity, s.Web)
		}
		n := directory.Node{Tier: s.tier(), Address: s.Address, Identity: s.Identity, Cell: s.Cell}
		service, _ := hex.DecodeString(s.Service) // it has been checked
		copy(n.Service[:], service)
		at := slices.IndexFunc(last.Roster.Nodes, func(old directory.Node) bool { return old.Identity == n.Identity })
		if at < 0 {
			highest++
			n.ID = highest
		} else {
			n.ID = last.Roster.Nodes[at].ID
		}
		plan.AddNode(n)
		plan.Place(n, s.Domain)
	}
	return plan
}

// changedAuthorities returns those of n that the list lacks, and those of the list that n lacks.
func (f *folder) changedAuthorities(n *directory.Network) (gone, come []directory.Peer) {
	gone = slices.Clone(n.Authorities)
	for _, s := range f.stanzas() {
		at := slices.Index(gone, s.Peer)
		if s.tier() == authorityTier && at >= 0 {
			gone = slices.Delete(gone, at, at+1)
		} else if s.tier() == authorityTier {
			come = append(come, s.Peer)
		}
	}
	return gone, come
}

func describeChange(gone, come []directory.Peer) string {
	switch {
	case len(come) == 0:
		return fmt.Sprintf("the authority %s is gone", gone[0].Address)
	case slices.ContainsFunc(gone, func(p directory.Peer) bool { return p.Address == come[0].Address }):
		return fmt.Sprintf("the authority %s has another key", come[0].Address)
	}
	return fmt.Sprintf("the authority %s is new", come[0].Address)
}

// finish writes plan, and the machines' folders.
func (f *folder) finish(plan *netplan.Plan, out io.Writer) error {
	if err := plan.Write(f.dir); err != nil {
		return fmt.Errorf("%s: %w", f.hostsPath, err)
	}
	if err := f.writeMachines(out); err != nil {
		return err
	}
	f.warnOfSites(out)
	f.warnOfSharing(out)
	f.warnIfUnsealed(out)
	if len(f.hosts.Guests) > 0 {
		fmt.Fprintf(out, "Send %s to the other organisations, and %s too to those that run an authority.\n", netplan.NetworkFile, netplan.RosterFile)
	}
	return nil
}

// Join is Init for an organisation that takes part in someone else's network. It writes the stanza to
// send them. Once their files are in the folder, it writes the machines' too.
func Join(hostsPath, root string, out io.Writer) error {
	f, err := openFolder(hostsPath)
	if err != nil {
		return err
	}
	if len(f.machines) == 0 || len(f.hosts.Guests) > 0 {
		return fmt.Errorf("%s: list your own machines, and no [[guest]]; if the network is yours, run `wick network init`", hostsPath)
	}
	if err := f.makeIdentities(out); err != nil {
		return err
	}
	if err := f.certifyDesks(root); err != nil {
		return err
	}
	if err := f.writeStanza(); err != nil {
		return err
	}
	f.warnOfSharing(out)
	err = f.checkWelcome()
	if errors.Is(err, errNotWelcomed) {
		fmt.Fprintf(out, "Send %s, which holds no secret, to the network's administrator. Put what they send back in %s, and run this again: %v.\n", f.path(stanzaFile), f.where(), err)
		return nil
	}
	if err != nil {
		return err
	}
	return f.writeMachines(out)
}

func (f *folder) where() string {
	if f.dir == "." {
		return "this folder"
	}
	return f.dir
}

func (f *folder) writeStanza() error {
	text, err := toml.Marshal(map[string][]stanza{"guest": f.stanzas()})
	if err != nil {
		return err
	}
	// It begins with a new line, in case the list that it is added to does not end with one.
	return f.replace(stanzaFile, append([]byte("\n"), text...), "\n[[guest]]")
}

var errNotWelcomed = errors.New("it needs")

// checkWelcome reports whether the network's administrator has sent all that the machines need.
func (f *folder) checkWelcome() error {
	if !exists(f.path(netplan.NetworkFile)) {
		return fmt.Errorf("%w %s", errNotWelcomed, netplan.NetworkFile)
	}
	network, err := directory.LoadNetwork(f.path(netplan.NetworkFile))
	if err != nil {
		return err
	}
	for _, m := range f.own(authorityTier) {
		if network.Authority(m.Identity) < 0 {
			return fmt.Errorf("%w a %s that lists %s", errNotWelcomed, netplan.NetworkFile, m.host)
		}
		if !exists(f.path(netplan.RosterFile)) {
			return fmt.Errorf("%w %s", errNotWelcomed, netplan.RosterFile)
		}
		if _, err := netfile.LoadRoster(f.path(netplan.RosterFile)); err != nil {
			return err
		}
	}
	return nil
}
