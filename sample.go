package wick

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"example.org/wick/internal/client/folder"
	"example.org/wick/internal/client/plainfile"
	"example.org/wick/internal/client/port"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
)

// The folder's keys for the sample, which is the three gateways that a source keeps to, and for the
// replacements of authorities. The values are JSON.
const (
	gatewaysKey     = "gateways"
	absencesKey     = "absences"
	drawKey         = "draw"
	replacementsKey = "replacements"
)

// inherit gives a new folder its address, and what [Config.Earlier] or [Config.GatewayDir] holds that is not of one session alone.
func (s *source) inherit(network *directory.Network, cfg Config) error {
	s.lessons.unsaved = map[string][]byte{}
	if s.folder.Get(addressKey) != nil {
		return nil
	}
	s.lessons.put(addressKey, s.address[:])
	if cfg.GatewayDir != "" {
		return s.lessons.share(cfg.GatewayDir, network)
	}
	if cfg.Earlier == "" {
		return nil
	}
	saved, err := folder.Read(cfg.Earlier, cfg.Key)
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged):
		return nil // or no session could ever follow it
	case err != nil:
		return err
	case !bytes.Equal(saved[addressKey], s.address[:]):
		return fmt.Errorf("%s holds no session with this service: name another as the earlier folder", cfg.Earlier)
	}
	for _, key := range []string{gatewaysKey, absencesKey, drawKey, replacementsKey, charterKey, delegatedKey} {
		if saved[key] != nil {
			s.lessons.put(key, saved[key])
		}
	}
	return nil
}

// learned returns one of those values: the folder's own, or else the earlier session's. It is for before the port starts.
func (s *source) learned(key string) []byte {
	if value := s.folder.Get(key); value != nil {
		return value
	}
	return s.lessons.unsaved[key]
}

// lessons are those values on their way, from the port's goroutines too, to the next save.
type lessons struct {
	mu      sync.Mutex
	unsaved map[string][]byte
	file    *plainfile.File // of [Config.GatewayDir], or nil
}

// sharedKeys are those that say nothing of any service.
var sharedKeys = []string{gatewaysKey, absencesKey, replacementsKey}

// share starts from the network's file in dir, and has that kept up to date.
func (l *lessons) share(dir string, network *directory.Network) (err error) {
	name := network.Founding().History()
	l.file, err = plainfile.Open(filepath.Join(dir, fmt.Sprintf("gateways-%x.json", name[:8])))
	if err != nil {
		return fmt.Errorf("the gateways cannot be kept: %w", err)
	}
	for _, key := range sharedKeys {
		l.unsaved[key] = l.file.Get(key)
	}
	return nil
}

func (l *lessons) put(key string, value []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsaved[key] = value
}

func (l *lessons) putJSON(key string, value any) {
	text, _ := json.Marshal(value) // addresses, keys and counts always marshal
	l.put(key, text)
	if l.file != nil && slices.Contains(sharedKeys, key) {
		l.file.Put(key, text) // if this fails, its secret still draws the same gateways
	}
}

func (l *lessons) take() (changes []folder.Change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, value := range l.unsaved {
		changes = append(changes, folder.Change{Key: key, Value: value})
	}
	clear(l.unsaved)
	return changes
}

// keepSample has the port start from the folder's sample of gateways, and save any change to it.
func (s *source) keepSample(cfg Config, config *port.ClientConfig) {
	draw := restoreSample(s.learned, s.address, cfg, config)
	if s.lessons.file != nil {
		config.Seed = [32]byte(s.lessons.file.Secret)
	}
	config.OnGateways = func(gateways []directory.Peer, absences map[link.Key]port.Absence) {
		s.lessons.putJSON(absencesKey, absences)
		s.lessons.putJSON(gatewaysKey, gateways)
		s.lessons.putJSON(drawKey, draw) // after them, or a crash could record a new draw and keep the old gateways
		s.driver.Kick()
	}
}

// restoreSample sets config's sample from what a folder has saved, and returns the number of its draw.
func restoreSample(saved func(key string) []byte, address Address, cfg Config, config *port.ClientConfig) (draw uint64) {
	// A value that is missing stays zero, and the port then draws the sample.
	json.Unmarshal(saved(drawKey), &draw)
	if cfg.GatewayDraw == 0 || cfg.GatewayDraw == draw {
		json.Unmarshal(saved(gatewaysKey), &config.Gateways)
		json.Unmarshal(saved(absencesKey), &config.Absences)
	} else {
		draw = cfg.GatewayDraw
	}

	// Nothing is saved until the service has answered, and a service can end a session at will. So
	// the draw rests on the key: to try again, or to start again in a new folder, is not to draw again.
	purpose := fmt.Sprintf("wick gateways %x %d", address[:], draw)
	seed, _ := hkdf.Key(sha256.New, cfg.Key[:], nil, purpose, len(config.Seed)) // fails only on a length over 8 KB
	config.Seed = [32]byte(seed)
	return draw
}

// keepNetwork adds to the network file the replacements that this source has heard of, and saves any more.
// So a retired authority never counts again, however old the file.
func (s *source) keepNetwork(config *port.ClientConfig) {
	var replacements []directory.Replacement
	json.Unmarshal(s.learned(replacementsKey), &replacements)
	// If they do not fit the file, the person has chosen another network, and the file decides.
	if updated, err := config.Network.Updated(replacements); err == nil {
		config.Network = updated
	}
	config.OnNetwork = func(n *directory.Network) {
		s.lessons.putJSON(replacementsKey, n.Replacements)
		s.driver.Kick()
	}
}
