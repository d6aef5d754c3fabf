// Package mobile is package lanternpost for an app on Android or iOS. It has only the types that gobind can
// carry to Java and Objective-C. No real phone has run it: see docs/mobile.md.
//
// An app keeps one [Reader] open for every user, and a source's [Conversation] runs on that reader's connections.
// Everything is safe for concurrent use.
package mobile

import (
	"context"
	"errors"
	"path/filepath"
	"sync"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// Config is what a reader needs.
type Config struct {
	// Network is the text of the network's file, and Address is the newsroom's.
	Network string
	Address string
	// DeviceKey is 32 random bytes. Draw them once, and keep them in the system's key store: they choose the device's gateways.
	DeviceKey []byte
	// Dir is a folder for what the reader learns of the network. It must not be a conversation's.
	Dir string
	// Proxy is a SOCKS5 or HTTP proxy's URL, or empty. Web reaches the gateways inside ordinary HTTPS.
	Proxy string
	Web   bool
}

// NewConfig returns an empty Config.
func NewConfig() *Config { return new(Config) }

// A Reader is the app's standing connection, which looks like a quiet source.
type Reader struct {
	address wick.Address
	dir     string
	reader  *lanternpost.Reader
	life    context.Context
	end     context.CancelFunc

	mu           sync.Mutex
	conversation *Conversation // the last to be opened
}

// OpenReader returns at once, even offline.
func OpenReader(config *Config) (*Reader, error) {
	if config == nil || len(config.DeviceKey) != len(wick.Config{}.Key) {
		return nil, errors.New("set the configuration's DeviceKey to 32 random bytes, and keep them")
	}
	network, err := wick.ParseNetwork([]byte(config.Network))
	if err != nil {
		return nil, err
	}
	address, err := wick.ParseAddress(config.Address)
	if err != nil {
		return nil, err
	}
	cfg := wick.Config{Network: network, Key: [32]byte(config.DeviceKey), Dir: config.Dir, Proxy: config.Proxy, Web: config.Web}
	reader, err := lanternpost.OpenReader(context.Background(), address, cfg)
	if err != nil {
		return nil, err
	}
	r := &Reader{address: address, dir: config.Dir, reader: reader}
	r.life, r.end = context.WithCancel(context.Background())
	return r, nil
}

// drawn has the codenames that this process has drawn and not used. A beginning under one need ask no other cell.
var drawn sync.Map

// NewCodename draws the seven words that are all that a source must remember.
func NewCodename() string {
	codename := lanternpost.NewCodename()
	drawn.Store(codename, true)
	return string(codename)
}

// Begin starts a conversation in dir, under a codename from NewCodename. It takes a second and 256 MiB, and then
// waits for the newsroom until the reader is closed. So call it off the main thread.
func (r *Reader) Begin(codename, dir string, listener Listener) (*Conversation, error) {
	parsed, err := r.check(codename, dir, listener)
	if err != nil {
		return nil, err
	}
	defer use(dir)()
	_, fresh := drawn.LoadAndDelete(lanternpost.Codename(codename))
	if fresh {
		parsed = lanternpost.Codename(codename)
	}
	cfg := lanternpost.Config{Wick: wick.Config{Dir: dir}, Secret: parsed.Secret(r.address.String()), Fresh: fresh}
	opened, err := r.reader.Open(r.life, cfg)
	if err != nil {
		return nil, err
	}
	return r.adopt(opened, dir, parsed, listener)
}

// Resume takes up the conversation in dir, even offline. If dir has none, it waits as Begin does, and fetches
// the codename's from the newsroom. That ends the session of any other device.
func (r *Reader) Resume(codename, dir string, listener Listener) (*Conversation, error) {
	parsed, err := r.check(codename, dir, listener)
	if err != nil {
		return nil, err
	}
	defer use(dir)()
	for _, spelling := range parsed.Spellings() {
		var opened *lanternpost.Conversation
		opened, err = r.resume(spelling.Secret(r.address.String()), dir)
		if err == nil {
			return r.adopt(opened, dir, spelling, listener)
		}
		if !errors.Is(err, wick.ErrWrongKey) && !errors.Is(err, lanternpost.ErrUnknown) {
			break
		}
	}
	if errors.Is(err, wick.ErrWrongKey) {
		return nil, errors.New("that codename does not open the conversation on this device: check it, or erase that conversation")
	}
	return nil, err
}

func (r *Reader) check(codename, dir string, listener Listener) (lanternpost.Codename, error) {
	if dir == "" || listener == nil {
		return "", errors.New("a conversation needs a folder and a listener")
	}
	if r.dir != "" && filepath.Clean(dir) == filepath.Clean(r.dir) {
		return "", errors.New("that is the reader's folder: give the conversation one of its own")
	}
	return lanternpost.ParseCodename(codename)
}

func (r *Reader) adopt(opened *lanternpost.Conversation, dir string, codename lanternpost.Codename, listener Listener) (*Conversation, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.life.Err() != nil {
		return nil, errors.Join(wick.ErrClosed, opened.Close())
	}
	c := &Conversation{conversation: opened, codename: codename, release: use(dir), reconnected: make(chan struct{}, 1)}
	c.life, c.end = context.WithCancel(r.life)
	r.conversation = c
	go c.watch(listener)
	return c, nil
}

// NetworkChanged is for when the device has gone to another network, or the app has woken. It dials again at once.
func (r *Reader) NetworkChanged() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reader.NetworkChanged()
	if r.conversation != nil {
		r.conversation.conversation.Session().NetworkChanged()
	}
}

// Trouble says why the newsroom cannot be reached, in English, or is empty. An open conversation's listener is told instead.
func (r *Reader) Trouble() string { return text(r.reader.Status().Trouble) }

// Close hangs up, and closes any conversation. Nothing is lost: Resume goes on from there.
func (r *Reader) Close() error {
	r.end()
	r.mu.Lock()
	defer r.mu.Unlock()
	err := r.reader.Close()
	if r.conversation != nil {
		err = errors.Join(err, r.conversation.Close())
	}
	return err
}

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
