package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	deployfiles "example.org/wick/docs/deploy"
	"example.org/wick/intake"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/command/forward"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
)

const (
	machinesDir  = "machines"
	deskFilesDir = "desk-files"
	identityFile = "identity.key"
	installFile  = "install.sh"
	orderFile    = "order"
)

// A bundle is the files for one machine, by their paths in its folder. Those under etc/ go to /etc/wick.
// It keeps the first error in making them.
type bundle struct {
	files map[string][]byte
	err   error
}

func (b *bundle) add(name string, text []byte, err error) {
	b.files[name] = text
	b.err = errors.Join(b.err, err)
}

func (b *bundle) addCopy(name, path string) {
	text, err := os.ReadFile(path)
	b.add(name, text, err)
}

func (b *bundle) addShipped(name string) {
	text, err := deployfiles.Files.ReadFile(name)
	b.add(name, text, err)
}

// addSettings writes a TOML file from layers of settings, of which a later overrules an earlier.
func (b *bundle) addSettings(name string, layers ...map[string]any) {
	all := make(map[string]any)
	for _, layer := range layers {
		maps.Copy(all, layer)
	}
	text, err := toml.Marshal(all)
	const header = "# install.sh overwrites this file. Change hosts.toml, and run `wick network init` again.\n"
	b.add(name, append([]byte(header), text...), err)
}

func (f *folder) bundle(host string) *bundle {
	b := &bundle{files: make(map[string][]byte)}
	b.addShipped("setup.sh")
	b.addCopy("etc/public/"+netplan.NetworkFile, f.path(netplan.NetworkFile))
	var kinds []string
	for _, m := range f.onHost(host) {
		kinds = append(kinds, m.kind())
		f.addNode(b, m)
	}
	b.add("role", []byte(strings.Join(kinds, " ")), nil)
	return b
}

func (f *folder) addNode(b *bundle, m *machine) {
	identity, metrics := m.ownSettings()
	b.addCopy("etc/"+identity, f.keyPath(m))
	node := map[string]any{
		"identity": identity,
		"network":  "public/" + netplan.NetworkFile,
		"listen":   "0.0.0.0:" + m.port,
		"metrics":  metrics,
	}
	if m.tier() == directory.IntakeTier {
		f.addIntake(b, m, node)
		return
	}
	if m.tier() == authorityTier {
		node["roster"] = netplan.RosterFile
		b.addCopy("etc/"+netplan.RosterFile, f.path(netplan.RosterFile))
	}
	if m.Web != "" {
		node["web"] = map[string]any{"listen": "0.0.0.0:" + webPort, "certificate": "web.crt", "key": "web.key"}
		b.add("web", nil, nil) // tells setup.sh to look for a certificate
	}
	b.addSettings("etc/"+m.kind()+".toml", node, f.hosts.Node)
	b.addShipped("wick@.service")
}

func (f *folder) addIntake(b *bundle, m *machine, node map[string]any) {
	peers := []string{}
	for _, other := range f.own(directory.IntakeTier) {
		if other != m {
			peers = append(peers, net.JoinHostPort(other.host, clusterPort))
		}
	}
	intake := map[string]any{
		"key":     serviceFile,
		"dir":     "/var/lib/wick/spool",
		"cluster": net.JoinHostPort(m.host, clusterPort),
		"peers":   peers,
		"cell":    m.Cell,
	}
	if !m.service {
		f.addDesk(b, m)
	} else {
		service := f.hosts.Service
		b.addSettings("etc/service.toml", map[string]any{"to": service.To, "local_is_untrusted": service.LocalIsUntrusted, "protocol_marks_ends": service.ProtocolMarksEnds})
		archives, _ := f.hosts.Intake["archive_dirs"].([]any)
		unit, err := unitWith(serviceUnitFile, append([]any{f.hosts.Intake["dir"]}, archives...))
		b.add(serviceUnitFile, unit, err)
	}
	b.addCopy("etc/"+serviceFile, f.path(serviceFile))
	b.addSettings("etc/intake.toml", node, intake, f.hosts.Node, f.hosts.Intake)
}

func (f *folder) addDesk(b *bundle, m *machine) {
	desk := map[string]any{
		"intake":          "intake.toml",
		"listen":          "0.0.0.0:8443",
		"host":            m.host,
		"certificate":     "desk.crt",
		"certificate_key": "desk.key",
	}
	extras, _ := os.ReadDir(f.path(deskFilesDir)) // if one is missing, the desk's own check says so
	for _, extra := range extras {
		b.addCopy("etc/"+extra.Name(), f.path(deskFilesDir, extra.Name()))
	}
	b.addSettings("etc/desk.toml", desk, f.hosts.Desk)
	unit, err := deskUnit(append(archiveFolders(f.hosts.Desk), f.hosts.Intake["dir"])...)
	b.add(deskUnitFile, unit, err)
	b.addShipped("lanternpost-backup.service")
	b.addShipped("lanternpost-backup.timer")
}

// writeMachines replaces the machines' folders, once all the new ones are written and found sound.
func (f *folder) writeMachines(out io.Writer) error {
	if exists(f.path(machinesDir)) && !exists(f.path(machinesDir, orderFile)) {
		return fmt.Errorf(notOurs, f.path(machinesDir))
	}
	next, err := os.MkdirTemp(f.dir, "."+machinesDir+"-")
	if err != nil {
		return err
	}
	defer durable.RemoveAll(next)
	var order strings.Builder
	for _, m := range f.machines {
		if f.onHost(m.host)[0] == m {
			fmt.Fprintln(&order, m.host)
			if err := f.bundle(m.host).write(filepath.Join(next, m.host)); err != nil {
				return err
			}
		}
		if err := m.checkSettings(filepath.Join(next, m.host, "etc")); err != nil {
			return fmt.Errorf("%s: the settings under [node], [intake] or [%s] do not suit %s: %w", f.hostsPath, f.application(), m.host, err)
		}
	}
	script, _ := deployfiles.Files.ReadFile(installFile) // it is embedded
	err = errors.Join(os.WriteFile(filepath.Join(next, orderFile), []byte(order.String()), 0o600), f.replace(installFile, script, "#!/bin/sh\n# Sends each machine"))
	if err != nil {
		return err
	}
	if err := durable.SyncTree(next); err != nil {
		return err
	}
	if err := durable.RemoveAll(f.path(machinesDir)); err != nil {
		return err
	}
	if err := durable.Rename(next, f.path(machinesDir)); err != nil {
		return err
	}
	fmt.Fprintf(out, "Wrote each machine's files in %s. To send them there: sh %s\n", f.path(machinesDir), f.path(installFile))
	return nil
}

const notOurs = "%s was not written by `wick network`: move it away, or use another folder"

// replace writes a file, unless there is one of that name that does not begin as its kind does.
func (f *folder) replace(name string, text []byte, beginning string) error {
	old, _ := os.ReadFile(f.path(name))
	if exists(f.path(name)) && !strings.HasPrefix(string(old), beginning) {
		return fmt.Errorf(notOurs, f.path(name))
	}
	return durable.WriteFile(f.path(name), text, 0o644)
}

// checkSettings reads a machine's files as its node would.
func (m *machine) checkSettings(etc string) (err error) {
	file := filepath.Join(etc, m.kind()+".toml")
	switch m.tier() {
	case authorityTier:
		_, err = node.LoadAuthority(file)
	case directory.IntakeTier:
		_, err = intake.LoadConfig(filepath.Join(etc, "intake.toml"))
		if m.service {
			_, refusal := forward.LoadServers(context.Background(), file)
			err = cmp.Or(err, refusal)
		} else {
			err = cmp.Or(err, checkDesk(file))
		}
	default:
		err = node.Load(file, new(node.Config))
	}
	if err != nil { // the folder is about to go
		return errors.New(strings.ReplaceAll(err.Error(), etc+string(filepath.Separator), ""))
	}
	return nil
}

// checkDesk asks the desk's own program, since this one links nothing of Lanternpost. If that is
// not to be found here, setup.sh still asks it before anything on the desk is changed.
func checkDesk(file string) error {
	self, _ := os.Executable()
	program := filepath.Join(filepath.Dir(self), "lanternpost-desk")
	if !exists(program) {
		program = "lanternpost-desk"
	}
	said, err := exec.Command(program, "address", file).CombinedOutput()
	if _, ran := errors.AsType[*exec.ExitError](err); ran {
		return errors.New(strings.TrimSpace(string(said)))
	}
	return nil
}

// application names the table that has the intake nodes' program's settings.
func (f *folder) application() string {
	if len(f.hosts.Services) > 0 {
		return "service"
	}
	return "desk"
}

// kind names a machine's role in its files.
func (m *machine) kind() string {
	if m.service {
		return "service"
	}
	if m.tier() == directory.IntakeTier {
		return "desk"
	}
	role, _, _ := strings.Cut(m.Role, ":")
	return role
}

func (b *bundle) write(dir string) error {
	if b.err != nil {
		return b.err
	}
	for name, text := range b.files {
		path := filepath.Join(dir, name)
		if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(path, text, 0o600); err != nil {
			return err
		}
	}
	return nil
}
