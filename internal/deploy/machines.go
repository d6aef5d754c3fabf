package deploy

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	deployfiles "example.org/wick/docs/deploy"
	"example.org/wick/internal/directory"
	"example.org/wick/internal/netplan"
)

const (
	machinesDir  = "machines"
	deskFilesDir = "desk-files"
	identityFile = "identity.key"

	// install.sh has a desk lay out an empty spool if it has a file in foundersDir. It then
	// deletes that, and makes foundedFile, after which no desk is given another.
	foundersDir = "founders"
	foundedFile = "founded"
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

func (f *folder) bundle(m *machine) *bundle {
	b := &bundle{files: make(map[string][]byte)}
	b.addShipped("setup.sh")
	b.addCopy("etc/"+identityFile, f.keyPath(m))
	b.addCopy("etc/public/"+netplan.NetworkFile, f.path(netplan.NetworkFile))
	node := map[string]any{
		"identity": identityFile,
		"network":  "public/" + netplan.NetworkFile,
		"listen":   "0.0.0.0:" + m.port,
		"metrics":  ":9470",
	}
	if m.tier() == directory.IntakeTier {
		f.addDesk(b, m, node)
		return b
	}
	if m.tier() == authorityTier {
		node["roster"] = netplan.RosterFile
		b.addCopy("etc/"+netplan.RosterFile, f.path(netplan.RosterFile))
	}
	if m.Web != "" {
		node["web"] = map[string]any{"listen": "0.0.0.0:" + webPort, "certificate": "web.crt", "key": "web.key"}
		b.add("web", nil, nil) // tells setup.sh to look for a certificate
	}
	role, _, _ := strings.Cut(m.Role, ":")
	b.add("role", []byte(role), nil)
	b.addSettings("etc/"+role+".toml", node, f.hosts.Node)
	b.addShipped("wick@.service")
	return b
}

func (f *folder) addDesk(b *bundle, m *machine, node map[string]any) {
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
	b.add("role", []byte("desk"), nil)
	b.addCopy("etc/"+serviceFile, f.path(serviceFile))
	b.addSettings("etc/intake.toml", node, intake, f.hosts.Node, f.hosts.Intake)
	b.addSettings("etc/desk.toml", desk, f.hosts.Desk)
	b.addShipped("lanternpost-desk.service")
}

// writeMachines replaces the machines' folders, once all the new ones are written.
func (f *folder) writeMachines(out io.Writer) error {
	if err := f.nameFounders(); err != nil {
		return err
	}
	next := f.path(machinesDir + ".new")
	if err := errors.Join(os.RemoveAll(next), os.Mkdir(next, 0o700)); err != nil {
		return err
	}
	var order strings.Builder
	for _, m := range f.machines {
		fmt.Fprintln(&order, m.host)
		if err := f.bundle(m).write(filepath.Join(next, m.host)); err != nil {
			return err
		}
	}
	script, err := fs.ReadFile(deployfiles.Files, "install.sh")
	if err != nil {
		return err
	}
	err = errors.Join(os.WriteFile(filepath.Join(next, "order"), []byte(order.String()), 0o600), os.WriteFile(f.path("install.sh"), script, 0o755))
	if err != nil {
		return err
	}
	if err := os.RemoveAll(f.path(machinesDir)); err != nil {
		return err
	}
	if err := os.Rename(next, f.path(machinesDir)); err != nil {
		return err
	}
	fmt.Fprintf(out, "Wrote each machine's files in %s. To send them there: sh %s\n", f.path(machinesDir), f.path("install.sh"))
	return nil
}

func (b *bundle) write(dir string) error {
	if b.err != nil {
		return b.err
	}
	for name, text := range b.files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(path, text, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// nameFounders makes every desk a founder of the cluster, unless one has been installed.
func (f *folder) nameFounders() error {
	desks := f.own(directory.IntakeTier)
	if exists(f.path(foundedFile)) || len(desks) == 0 {
		return nil
	}
	if err := errors.Join(os.RemoveAll(f.path(foundersDir)), os.Mkdir(f.path(foundersDir), 0o700)); err != nil {
		return err
	}
	for _, desk := range desks {
		if err := os.WriteFile(f.path(foundersDir, desk.host), nil, 0o600); err != nil {
			return err
		}
	}
	return nil
}
