package deploy

import (
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.org/wick/api"
	"example.org/wick/intake"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/service/keyfile"
)

const (
	keysDir     = "keys"
	serviceFile = "service.key"
)

// keyPath keeps to the name that a node had on a shared host, even once it is alone there.
func (f *folder) keyPath(m *machine) string {
	if path := f.sharedKeyPath(m.host, m.kind()); m.shared || exists(path) {
		return path
	}
	return f.path(keysDir, m.host+".key")
}

// makeIdentities gives each machine the identity that it has, or a new one.
func (f *folder) makeIdentities(out io.Writer) error {
	if err := durable.MkdirAll(f.path(keysDir), 0o700); err != nil {
		return err
	}
	for _, m := range f.machines {
		if err := f.takeLoneKey(m); err != nil {
			return err
		}
		m.newKey = !exists(f.keyPath(m))
		if m.newKey {
			fmt.Fprintf(out, "Made a key for %s.\n", m.name())
		}
		id, err := netplan.Identity(f.keyPath(m))
		if err != nil {
			return fmt.Errorf("%w; put back a copy, or delete it to give %s a new key", err, m.host)
		}
		m.Identity = id.Key()
	}
	return nil
}

// certifyDesks sees that the service's file certifies every desk. If root is given, that signs afresh.
func (f *folder) certifyDesks(root string) error {
	desks := f.own(directory.IntakeTier)
	if len(desks) == 0 {
		return nil
	}
	if root != "" {
		if err := f.signDesks(root, desks); err != nil {
			return err
		}
	}
	const needsRoot = "%s has no certificate; run this again with --root and the newsroom's root key, which `wick keygen --service FILE` makes"
	if !exists(f.path(serviceFile)) {
		return fmt.Errorf(needsRoot, desks[0].host)
	}
	keys, err := keyfile.Load(f.path(serviceFile))
	if err != nil {
		return err
	}
	if keys.HoldsRoot() {
		return fmt.Errorf("%s is the root key, which must not go to any server; move it to a safe place, and name it with --root", f.path(serviceFile))
	}
	if keys.Charter.Cells.Lacks(f.hosts.Cell) {
		return fmt.Errorf("%s does not list cell %d; run this again with --root and the newsroom's root key", f.path(serviceFile), f.hosts.Cell)
	}
	for _, desk := range desks {
		if !slices.Contains(keys.Nodes(), desk.Identity) {
			return fmt.Errorf(needsRoot, desk.host)
		}
		desk.Service = hex.EncodeToString(keys.Charter.Address[:])
	}
	return keyfile.RequireList(f.path(serviceFile), time.Now())
}

// warnIfUnsealed goes by the delegate, which a masthead has only if it seals messages.
func (f *folder) warnIfUnsealed(out io.Writer) {
	keys, err := keyfile.Load(f.path(serviceFile))
	if err == nil && len(f.hosts.Services) == 0 && keys.Charter.Delegate == [32]byte{} {
		fmt.Fprintln(out, `Messages are NOT sealed, so whoever takes a desk can read them. See docs/deploy.md, "Sealing an existing newsroom".`)
	}
}

// signDesks has the root certify the desks, and no longer those that have left this folder's list.
func (f *folder) signDesks(root string, desks []*machine) error {
	keys, err := keyfile.LoadRoot(root)
	if err != nil {
		return err
	}
	// The root may be the spare copy, which has not heard of a revocation.
	if present, err := keyfile.Load(f.path(serviceFile)); err == nil {
		keys.CatchUp(present) // if this fails, so does Certify
	}
	certified := keys.Nodes()
	former := f.formerIdentities()
	var order intake.Order
	for _, desk := range desks {
		// It may have been revoked after a theft, and the thief must not be certified again.
		if slices.Contains(former, desk.Identity) && !slices.Contains(certified, desk.Identity) {
			return fmt.Errorf("%s does not certify the key that %s has; if that key was revoked, delete %s to make a new one, or else name the right root", root, desk.host, f.keyPath(desk))
		}
		// The same goes for the key of an earlier machine of that name.
		if keys.Charter.Revocations > 0 && !desk.newKey && !slices.Contains(certified, desk.Identity) {
			return fmt.Errorf("the key that %s has is not certified, and may be from before the revocation; delete %s to make a new one", desk.host, f.keyPath(desk))
		}
		order.Add = append(order.Add, intake.Identity(desk.Identity))
	}
	former = append(former, f.disusedIdentities()...)
	for _, identity := range certified {
		if slices.Contains(former, identity) && !slices.Contains(order.Add, intake.Identity(identity)) {
			order.Remove = append(order.Remove, intake.Identity(identity))
		}
	}
	// A root with no list gets none from here: this folder may not know of all the service's cells.
	cell := f.hosts.Cell
	isNew := !slices.ContainsFunc(desks, func(desk *machine) bool { return slices.Contains(certified, desk.Identity) })
	if keys.Charter.Cells[cell] == charter.Retired && isNew {
		return fmt.Errorf("%s has retired cell %d, and a number is never used again: set cell to a new one", root, cell)
	}
	if err := intake.Certify(root, f.path(serviceFile), order); err != nil || !keys.Charter.Cells.Lacks(cell) {
		return err
	}
	return intake.ListCells(root, intake.CellOrder{Add: []api.Cell{api.Cell(cell)}}, f.path(serviceFile))
}

// formerIdentities returns those of the machines that the last run wrote.
func (f *folder) formerIdentities() (identities []link.Key) {
	folders, _ := os.ReadDir(f.path(machinesDir)) // there are none before the first run
	for _, folder := range folders {
		id, err := node.LoadIdentity(filepath.Join(f.path(machinesDir), folder.Name(), "etc", identityFile))
		if err == nil {
			identities = append(identities, id.Key())
		}
	}
	return identities
}

// disusedIdentities returns those in keys/ that no node of the list has. Their machines may have left in a run that had no root.
func (f *folder) disusedIdentities() (identities []link.Key) {
	files, _ := os.ReadDir(f.path(keysDir)) // makeIdentities has just used it
	for _, file := range files {
		id, err := node.LoadIdentity(f.path(keysDir, file.Name()))
		if err == nil && !slices.ContainsFunc(f.stanzas(), func(s stanza) bool { return s.Identity == id.Key() }) {
			identities = append(identities, id.Key())
		}
	}
	return identities
}
