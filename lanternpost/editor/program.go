// Package editor is the program that holds an editor's keys. It stands between the desk's screens, which it serves on
// the editor's own computer, and the desks. docs/editor.md describes it.
//
// It promises that a desk is given no text, search or key that it could read, that what a desk says is shown as
// someone's words only with the verdict of package sealing, and that it gives a key only to a reader whom its user,
// or an editor who had that key, has chosen.
//
//	program.go, secrets.go                 starting, and the file of keys
//	keyring.go, keystore.go                what it trusts, and its copy of what desks keep of keys
//	follow.go, backlog.go, fetch.go        keeping up with the desks
//	conversation.go, cache.go              opening entries, and keeping them
//	accounts.go, list.go, look.go,
//	write.go, restrict.go, document.go     the screens' Store
//	bulkreply.go, saved.go                 one reply to many, and saved replies
//	outbox.go                              files on their way to a desk
//	revision.go, enrol.go                  changing who the editors are
//	ledger.go, share.go                    giving readers the keys that they lack
//	recovery.go, safe.go                   asking the safe, and its answer
//	server.go, keyspage.go, notices.go     what the browser and scripts reach
package editor

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

// retryAfter is the pause after a desk has failed a call that no person waits for.
const retryAfter = time.Second

// Desks are a newsroom's desks, as package remote reaches them.
type Desks interface {
	screens.Accounts
	screens.Conversations
	filing.Vault
	filing.Renewer
}

// Config says where a newsroom is.
type Config struct {
	// Address can never change, once the folder has seen that newsroom's card.
	Address wick.Address
	// Cards follows the newsroom's card, and must not come from a desk: see [wick.WatchCard].
	Cards func(context.Context) (iter.Seq[wick.Card], error)
	// Trouble, if set, returns why no card comes, or nil: see [wick.Config.OnTrouble].
	Trouble func() error
	Desks   Desks
	// Log is never told a text. If it is nil, slog's default is used.
	Log *slog.Logger
}

// Through returns the config with the Cards and the Trouble of a network's gateways.
func (cfg Config) Through(network wick.Config) Config {
	var trouble atomic.Pointer[error]
	trouble.Store(new(error))
	network.OnTrouble = func(err error) { trouble.Store(&err) }
	cfg.Trouble = func() error { return *trouble.Load() }
	cfg.Cards = func(ctx context.Context) (iter.Seq[wick.Card], error) {
		return wick.WatchCard(ctx, cfg.Address, network)
	}
	return cfg
}

// A Program is a [screens.Store]. It answers only while [Program.Run] runs.
type Program struct {
	cfg     Config
	desks   Desks
	folder  *Folder
	me      *sealing.Keys
	index   *folder.Index
	cache   cache
	backlog backlog
	// followed is what the index will have once the backlog is fetched.
	followed  followed
	logins    logins
	unchecked unchecked

	keyring  atomic.Pointer[keyring]
	learning sync.Mutex // held while the keyring is replaced
	claiming sync.Mutex // held while a claim is replaced
	revising turn       // held while a list is made and published
	keysDue  signal
	fetches  atomic.Uint64 // numbers them as they begin

	bulkDue      signal
	tryingCopies atomic.Bool
	outbox       outbox
}

var _ screens.Store = (*Program)(nil)

// New opens the folder's index. The caller closes the program, and then the folder.
func New(f *Folder, cfg Config) (*Program, error) {
	if err := f.Remember(f.secrets().Settings, cfg.Address); err != nil {
		return nil, err
	}
	index, err := f.disk.OpenIndex(f.secrets().IndexKey)
	if err != nil {
		return nil, err
	}
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	p := &Program{cfg: cfg, desks: cfg.Desks, folder: f, me: f.secrets().Seed.Keys(), index: index, revising: newTurn(), keysDue: newSignal(), bulkDue: newSignal()}
	p.outbox.due = newSignal()
	f.sweepOutbox()
	p.cache.init()
	p.backlog.init()
	p.keyring.Store(&keyring{trouble: cfg.Trouble})
	return p, nil
}

// Run follows the network's view and the desks until ctx ends, or the folder cannot be written.
func (p *Program) Run(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, loop := range []func(context.Context) error{p.followCards, p.keepKeys, p.followChanges, p.keepFetching, p.keepAskingForLost, p.keepSaving, p.keepSharing, p.keepReplying, p.keepSendingFiles, p.closeExposed} {
		g.Go(func() error { return loop(ctx) })
	}
	return g.Wait()
}

// Close saves the index, and closes it.
func (p *Program) Close() error { return errors.Join(p.save(), p.index.Close()) }

// A signal wakes one goroutine, however often it is raised meanwhile.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) await(ctx context.Context, limit time.Duration) {
	select {
	case <-s:
	case <-time.After(limit):
	case <-ctx.Done():
	}
}

// A turn is a lock for which one can stop waiting.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return errBusy
	}
}

func (t turn) give() { <-t }

// eventually waits for something that is rarely awaited, and reports whether it came about in time.
func eventually(ctx context.Context, limit time.Duration, so func() bool) bool {
	for deadline := time.Now().Add(limit); !so(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return false
		}
	}
	return true
}
