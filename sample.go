package wick

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"example.org/wick/internal/client/folder"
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

// readLearned returns what a folder holds that is not of one session alone.
func readLearned(dir string, key [32]byte, address Address) (map[string][]byte, error) {
	saved, err := folder.Read(dir, key)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return nil, nil // or no session could ever follow it
	}
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(saved[addressKey], address[:]) {
		return nil, fmt.Errorf("%s holds no session with this service: name another as the earlier folder", dir)
	}
	kept := []string{gatewaysKey, absencesKey, drawKey, replacementsKey, charterKey}
	maps.DeleteFunc(saved, func(key string, _ []byte) bool { return !slices.Contains(kept, key) })
	return saved, nil
}

// learned returns one of those values: the folder's own, or else the earlier session's.
func (s *source) learned(key string) []byte {
	if value := s.folder.Get(key); value != nil {
		return value
	}
	return s.inherited[key]
}

// A savedSample carries news of the sample of gateways from the port's goroutines to the next save.
type savedSample struct {
	mu      sync.Mutex
	unsaved map[string]any
}

func (s *savedSample) set(key string, value any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsaved == nil {
		s.unsaved = make(map[string]any)
	}
	s.unsaved[key] = value
}

func (s *savedSample) take() (changes []folder.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, value := range s.unsaved {
		text, _ := json.Marshal(value) // addresses, keys and counts always marshal
		changes = append(changes, folder.Change{Key: key, Value: text})
	}
	s.unsaved = nil
	return changes
}

// keepSample has the port start from the folder's sample of gateways, and save any change to it.
func (s *source) keepSample(cfg Config, config *port.ClientConfig) {
	draw := restoreSample(s.learned, s.address, cfg, config)
	config.OnGateways = func(gateways []directory.Peer, absences map[link.Key]port.Absence) {
		s.sample.set(absencesKey, absences)
		s.sample.set(gatewaysKey, gateways)
		s.sample.set(drawKey, draw) // after them, or a crash could record a new draw and keep the old gateways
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
		s.sample.set(replacementsKey, n.Replacements)
		s.driver.Kick()
	}
}
