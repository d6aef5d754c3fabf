package deploy

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/netfile"
)

const proposalFile = "replacement.toml"

var proposalFormat = version.Format{Name: "proposed replacement", Newest: 1}

// A proposal is a replacement that goes from one operator to the next, to collect their approvals.
type proposal struct {
	Version  int                     `toml:"version"`
	Proposed directory.Replacement   `toml:"proposed"`
	Earlier  []directory.Replacement `toml:"earlier,omitempty"` // for an operator whose network file is old
}

func loadProposal(path string) (*proposal, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p := new(proposal)
	if err := settings.DecodeVersioned(text, proposalFormat, p); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

func (p *proposal) save(path string) error {
	p.Version = proposalFormat.Newest
	text, err := toml.Marshal(p)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o644)
}

// Replace is Init for a list in which one authority has given way to another, or has a new key or
// address. If this folder has too few of the authorities' keys, it writes a proposal for the others.
func Replace(hostsPath, root string, out io.Writer) error {
	f, plan, err := prepare(hostsPath, root, out)
	if err != nil {
		return err
	}
	n := &plan.Network
	p, err := f.propose(n)
	if err != nil {
		return err
	}
	if _, err := f.approve(n, &p.Proposed); err != nil {
		return err
	}
	updated, err := n.Updated([]directory.Replacement{p.Proposed})
	if err != nil {
		if err := p.save(f.path(proposalFile)); err != nil {
			return err
		}
		fmt.Fprintf(out, "Replacement %d is proposed: %s\n", p.Proposed.Number, describe(n, p.Proposed))
		fmt.Fprintf(out, "Wrote %s. %s Have each run `wick network approve` on it in turn, put it back, and run this again.\n", f.path(proposalFile), awaited(n, p.Proposed))
		return nil
	}
	fmt.Fprintf(out, "Replacement %d is signed: %s\n", p.Proposed.Number, describe(n, p.Proposed))
	plan.Network = *updated
	if err := f.finish(plan, out); err != nil {
		return err
	}
	if p.Proposed.Retired != p.Proposed.Successor.Identity {
		fmt.Fprintln(out, "Once `wick network status` shows it working, stop anything that runs on the retired key, destroy every copy of it, and publish the new network file.")
	}
	return durable.RemoveAll(f.path(proposalFile))
}

// propose returns the replacement that the list asks for, with any approvals that have come back.
func (f *folder) propose(n *directory.Network) (*proposal, error) {
	gone, come := f.changedAuthorities(n)
	switch {
	case len(gone) == 0 && len(come) == 0:
		return nil, fmt.Errorf("no authority has changed; first put the new host or stanza in place of the old in %s, or delete the old key in %s to have a new one", f.hostsPath, f.path(keysDir))
	case len(gone) != len(come):
		return nil, fmt.Errorf("the network has %d authorities for good; list as many in %s", len(n.Authorities), f.hostsPath)
	case len(gone) > 1:
		return nil, fmt.Errorf("%d authorities have changed; undo all but one in %s and %s, and replace them one at a time", len(gone), f.hostsPath, f.path(keysDir))
	}
	r := directory.Replacement{Number: len(n.Replacements) + 1, Retired: gone[0].Identity, Successor: come[0]}
	if err := n.CheckNext(r); err != nil {
		return nil, err
	}
	returned, err := loadProposal(f.path(proposalFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err == nil && returned.Proposed.Number == r.Number {
		if !returned.Proposed.Same(r) {
			return nil, fmt.Errorf("%s proposes another replacement; finish that one first, or delete it if nobody has approved it", f.path(proposalFile))
		}
		r = returned.Proposed
	}
	return &proposal{Proposed: r, Earlier: n.Replacements}, nil
}

// Approve adds to the proposal at path the approvals of this folder's authorities. It signs only if
// successor is the identity that is proposed, which the operator is to have from a way that it trusts.
func Approve(hostsPath, path string, successor link.Key, out io.Writer) error {
	f, err := openFolder(hostsPath)
	if err != nil {
		return err
	}
	p, err := loadProposal(path)
	if err != nil {
		return err
	}
	n, err := directory.LoadNetwork(f.path(netplan.NetworkFile))
	if err != nil {
		return err
	}
	n, err = n.Updated(p.Earlier)
	if err == nil {
		err = n.CheckNext(p.Proposed)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	fmt.Fprintf(out, "Replacement %d: %s\n", p.Proposed.Number, describe(n, p.Proposed))
	if successor != p.Proposed.Successor.Identity {
		return errors.New("nothing is signed; ask the successor's operator for its identity, by a way that you trust, and give that with --successor if it is the one above")
	}
	signed, err := f.approve(n, &p.Proposed)
	if err != nil {
		return err
	}
	if signed == 0 {
		return fmt.Errorf("none of your authorities has a say in this. %s Send it to them", awaited(n, p.Proposed))
	}
	if err := p.save(path); err != nil {
		return err
	}
	fmt.Fprintf(out, "Approved. Send %s back.\n", path)
	return nil
}

// approve signs r with each of this folder's keys that has a say, and returns how many those are.
func (f *folder) approve(n *directory.Network, r *directory.Replacement) (signed int, err error) {
	for _, approver := range n.Approvers(*r) {
		// The key goes by the network file's name for it, since a lone authority may have left the list.
		host, _, _ := strings.Cut(approver.Address, ":")
		path := f.keyPath(&machine{stanza: stanza{Role: roles[authorityTier]}, host: host})
		id, err := node.LoadIdentity(path)
		if err != nil || id.Key() != approver.Identity {
			continue
		}
		if err := recordApproval(fmt.Sprintf("%s.approved-%d", path, r.Number), *r); err != nil {
			return signed, err
		}
		r.Approvals = slices.DeleteFunc(r.Approvals, func(a directory.Approval) bool { return a.By == id.Key() })
		r.Approvals = append(r.Approvals, netfile.Approve(n, *r, id))
		signed++
	}
	return signed, nil
}

// recordApproval keeps a key from approving two replacements with one number, which could split the network.
func recordApproval(path string, r directory.Replacement) error {
	change := fmt.Sprintf("%v gives way to %v at %s\n", r.Retired, r.Successor.Identity, r.Successor.Address)
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return durable.WriteFile(path, []byte(change), 0o600)
	}
	if err == nil && string(recorded) != change {
		return fmt.Errorf("you have approved another replacement %d, and two could split the network; finish that one first, or delete %s if no copy of it has left this computer", r.Number, path)
	}
	return err
}

func describe(n *directory.Network, r directory.Replacement) string {
	retired := n.Authorities[n.Authority(r.Retired)]
	return fmt.Sprintf("%s gives way to %s, whose identity is %v.", retired.Address, r.Successor.Address, r.Successor.Identity)
}

// awaited says whose approval r lacks.
func awaited(n *directory.Network, r directory.Replacement) string {
	missing, needed := netfile.Lacks(n, r)
	var addresses []string
	for _, approver := range missing {
		addresses = append(addresses, approver.Address)
	}
	return fmt.Sprintf("It needs the approval of %d more of: %s.", needed, strings.Join(addresses, ", "))
}
