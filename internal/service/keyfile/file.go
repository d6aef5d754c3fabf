package keyfile

// A file's first line says which kind it is, and in the root's holds the root secret. The rest is
// TOML. A root's first line is enough by itself, and then stands for a root that has signed nothing.

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/charter"
)

const (
	rootPrefix = "wick-service-secret-"
	nodesLine  = "wick-service-keys-for-nodes"
)

var (
	// Version 2 is written only if the charter names a delegate, which an earlier release would drop when it next signed.
	fileFormat = version.Format{Name: "key file", Oldest: 1, Newest: 2}

	errNotKeys = errors.New("it is not a file that `wick keygen --service` or `wick key` wrote")
)

type contents struct {
	Version    int         `toml:"version"`
	Charter    binary      `toml:"charter"`
	Issue      uint32      `toml:"issue"`
	Shared     []secret    `toml:"shared,omitempty"`
	Handshakes []secret    `toml:"handshakes,omitempty"`
	Nodes      []certified `toml:"node,omitempty"`
}

// Load reads either kind of file.
func Load(path string) (*Keys, error) {
	text, err := settings.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no service key at %s; copy it from another node, or for a new service run `wick keygen --service %[1]s`", path)
	}
	if err != nil {
		return nil, err
	}
	k, err := parse(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return k, nil
}

func parse(text string) (*Keys, error) {
	first, rest, _ := strings.Cut(strings.TrimSpace(text), "\n")
	first = strings.TrimSpace(first)
	k := new(Keys)
	digits, isRoot := strings.CutPrefix(first, rootPrefix)
	switch {
	case isRoot:
		k.root = new(secret)
		if k.root.UnmarshalText([]byte(digits)) != nil {
			return nil, errNotKeys
		}
		k.Charter = k.signer().Charter(0, 0, nil)
	case first != nodesLine || rest == "":
		return nil, errNotKeys
	}
	if rest != "" {
		// The blank line stands for the first, so that errors name the right one.
		if err := k.parseRest([]byte("\n" + rest)); err != nil {
			return nil, err
		}
	}
	if isRoot {
		k.deriveAll()
	}
	return k, nil
}

func (k *Keys) parseRest(text []byte) error {
	var numbered struct{ Version int }
	if err := toml.Unmarshal(text, &numbered); err != nil {
		return fmt.Errorf("it is damaged: copy it again (%w)", err)
	}
	if err := fileFormat.Check(numbered.Version); err != nil {
		return err
	}
	var c contents
	if err := settings.Decode(text, &c); err != nil {
		return err
	}
	signed, err := charter.Parse(string(c.Charter))
	if err != nil {
		return fmt.Errorf("its charter cannot be used: %w", err)
	}
	complete := len(c.Shared) == int(signed.Revocations)+1 && len(c.Handshakes) > 0
	sound := complete
	if k.HoldsRoot() {
		sound = signed.Address == k.Charter.Address
	}
	if !sound {
		return errors.New("it is damaged: copy it again")
	}
	k.Charter = signed
	k.issue = c.Issue
	k.nodes = c.Nodes
	k.shared = c.Shared
	k.handshakes = c.Handshakes
	return nil
}

func (k *Keys) marshal() []byte {
	c := contents{Version: fileFormat.Oldest, Charter: binary(k.Charter.Signed), Issue: k.issue, Nodes: k.nodes}
	if k.Charter.Delegate != [32]byte{} {
		c.Version = fileFormat.Newest
	}
	first := nodesLine
	if k.HoldsRoot() {
		first = fmt.Sprintf("%s%x", rootPrefix, k.root[:])
	} else {
		c.Shared = k.shared
		c.Handshakes = k.handshakes
	}
	rest, _ := toml.Marshal(c) // numbers and hex always encode
	return append([]byte(first+"\n"), rest...)
}

// Create writes a file that must not exist yet.
func (k *Keys) Create(path string) error { return durable.Create(path, k.marshal(), 0o600) }

// Save leaves at path either the whole file or what was there before. It follows a link, or a root
// that is kept on a stick would be written in the link's place, on the computer.
func (k *Keys) Save(path string) error {
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) && !k.HoldsRoot() {
		target = path
	} else if err != nil {
		return err
	}
	return durable.WriteFile(target, k.marshal(), 0o600)
}

// binary is bytes that are written in hex.
type binary []byte

func (b binary) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

func (b *binary) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

func (s secret) MarshalText() ([]byte, error) { return binary(s[:]).MarshalText() }

func (s *secret) UnmarshalText(text []byte) error {
	var b binary
	if b.UnmarshalText(text) != nil || len(b) != len(s) {
		return errors.New("a key is cut short or damaged: copy the file again")
	}
	*s = secret(b)
	return nil
}
