// Package node owns what every kind of node has in common: its TOML file, its
// identity on disk, its log and metrics, and the hooks that the lab wraps.
//
// It promises that a setting that is not understood is an error, and that
// nothing listens beyond loopback unless the file says so.
package node

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/link"
)

// Config is a relay's or a gateway's whole file. An authority embeds it in its own.
type Config struct {
	Identity string `toml:"identity"` // the file that `wick-node keygen` wrote
	Network  string `toml:"network"`  // the public network file
	Listen   string `toml:"listen"`   // host:port for links
	// Lets an operator watch the node and be alerted; the gain was not measured. Off because it opens a port. Set it on any node that
	// people rely on. See journal/setting-up.md.
	Metrics string     `toml:"metrics,omitempty"` // host:port for Prometheus; ":port" is loopback; none if empty
	Log     slog.Level `toml:"log,omitempty"`     // debug, info, warn or error
	// Lets browsers reach this gateway; the gain was not measured. Off because it needs a port, and a certificate that browsers trust. Set
	// it on every gateway if a service publishes the page. See journal/websocket.md.
	Web *Web `toml:"web,omitempty"` // a gateway's, if it speaks WebSocket
}

// Load reads the node's file at path into cfg, which is a *Config or embeds one.
// Relative paths in it are taken from the file's own folder.
func Load(path string, cfg interface{ common() *Config }) error {
	if err := ReadFile(path, cfg); err != nil {
		return err
	}
	c := cfg.common()
	if err := c.Check(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if c.Web != nil {
		if err := c.Web.resolve(path); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	c.Identity = Beside(path, c.Identity)
	c.Network = Beside(path, c.Network)
	return nil
}

// AuthorityConfig is an authority's file.
type AuthorityConfig struct {
	Config
	Roster string `toml:"roster"` // the file of the nodes that may join
}

// LoadAuthority reads an authority's file.
func LoadAuthority(path string) (AuthorityConfig, error) {
	var cfg AuthorityConfig
	if err := Load(path, &cfg); err != nil {
		return cfg, err
	}
	if cfg.Roster == "" {
		return cfg, fmt.Errorf("%s: set roster to the path of the roster file", path)
	}
	cfg.Roster = Beside(path, cfg.Roster)
	return cfg, nil
}

// Check returns an error that says which setting is missing or malformed, if any.
func (c Config) Check() error {
	switch {
	case c.Identity == "":
		return errors.New("set identity to the file that `wick-node keygen` wrote")
	case c.Network == "":
		return errors.New("set network to the path of the network file")
	}
	if !settings.IsAddress(c.Listen) {
		return errors.New(`set listen to a host and port, such as "0.0.0.0:4700"`)
	}
	if !settings.IsAddress(c.Metrics) && c.Metrics != "" {
		return errors.New(`set metrics to a port, such as ":9470", or leave it out`)
	}
	return nil
}

func (c *Config) common() *Config { return c }

// Beside resolves a path that was written in file.
func Beside(file, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(file), path)
}

// ReadFile decodes a node's file into v, and checks nothing but its keys and their types.
func ReadFile(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	err = settings.Decode(text, v)
	if m, ok := errors.AsType[settings.Mistake](err); ok {
		return fmt.Errorf("%s:%d: %s", path, m.Line, m.What)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// identityFormat's first version is the seed alone, in hexadecimal. A later one begins with its line.
var identityFormat = version.Format{Name: "identity", Newest: 1}

// SaveIdentity writes id to a new file that only its owner can read.
func SaveIdentity(path string, id *link.Identity) error {
	return durable.Create(path, fmt.Appendf(nil, "%x\n", id.Seed()), 0o600)
}

// MakeIdentity saves a new one at path, and prints its public key.
func MakeIdentity(path string) error {
	id := link.NewIdentity()
	err := SaveIdentity(path, id)
	if err == nil {
		fmt.Println(id.Key())
	}
	return err
}

// LoadIdentity reads what SaveIdentity wrote.
func LoadIdentity(path string) (*link.Identity, error) {
	text, err := settings.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no identity at %s; make one with `wick-node keygen %[1]s`", path)
	}
	if err != nil {
		return nil, err
	}
	if _, err := identityFormat.CheckLine(text); version.Foreign(err) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(seed) != 32 {
		return nil, fmt.Errorf("%s is not an identity that `wick-node keygen` wrote", path)
	}
	return link.IdentityFromSeed([32]byte(seed)), nil
}
