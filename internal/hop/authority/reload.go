package authority

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/netfile"
)

// rereadEvery is how often an authority reads its roster and its network file.
const rereadEvery = 500 * time.Millisecond

// A watchedFile is a file whose changes take effect while the authority runs.
type watchedFile struct {
	path    string
	take    func(text []byte) error // changes nothing if it fails
	refused atomic.Int64

	seen    []byte // at the last reading
	settled bool   // what was seen has been taken or refused
}

// watchFiles takes changes to the roster, and replacements in the network file, until ctx ends.
func (a *authority) watchFiles(ctx context.Context, cfg node.AuthorityConfig) {
	roster := &watchedFile{path: cfg.Roster, take: a.takeRoster}
	network := &watchedFile{path: cfg.Network, take: a.takeNetwork}
	a.Metrics.ShowEach("wick_authority_file_refused", "1 while this authority goes by an earlier version of a file. Its log says why.",
		map[string]func() float64{`{file="roster"}`: node.Reading(&roster.refused), `{file="network"}`: node.Reading(&network.refused)})
	var charters handedIn
	for ; ctx.Err() == nil; when.Sleep(ctx, rereadEvery) {
		charters = a.takeHandedIn(charters)
		for _, f := range []*watchedFile{roster, network} {
			if err := f.reread(); err != nil {
				a.Log.Error("refused a changed file, and goes on with the last good one; put it right before a restart", "file", f.path, "error", err)
			}
		}
	}
}

// reread takes a change once it has been read twice, because a roster that is half copied can look whole.
func (f *watchedFile) reread() error {
	text, err := os.ReadFile(f.path)
	if !bytes.Equal(text, f.seen) {
		f.seen = text
		f.settled = false
		return nil
	}
	if f.settled {
		return nil
	}
	f.settled = true
	if err == nil {
		err = f.take(text)
	}
	if err != nil {
		f.refused.Store(1)
		return err
	}
	f.refused.Store(0)
	return nil
}

func (a *authority) takeRoster(text []byte) error {
	roster, err := netfile.ParseRoster(text)
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, n := range roster.Nodes {
		if a.network.Authority(n.Identity) >= 0 {
			return fmt.Errorf("node %d has an authority's identity; give it its own", n.ID)
		}
	}
	for _, s := range a.core.subjects {
		onPath := s.Tier != directory.IntakeTier
		if onPath && !slices.ContainsFunc(roster.Nodes, func(n directory.Node) bool { return n.Tier == s.Tier }) {
			return fmt.Errorf("no node has the role %q, so no packet could pass; add one", netfile.Role(s.Node))
		}
	}
	a.core.reload(time.Now(), roster)
	a.expelStrangers()
	a.Log.Info("read the roster", "nodes", len(roster.Nodes))
	return nil
}

// takeNetwork takes only replacements from the file. This is where one enters the network.
func (a *authority) takeNetwork(text []byte) error {
	file, err := directory.ParseNetwork(text)
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !file.SameAs(a.network) {
		return errors.New("it is another network's file: its hold, key_lifetime, rates, quiet_slot or first authorities differ; to change an authority, use `wick network replace`")
	}
	_, err = a.core.follower.Network().Updated(file.Replacements)
	a.core.follower.Add(a.core.clock.At(time.Now()), directory.Bulletin{Replacements: file.Replacements})
	return err
}

// expelStrangers hangs up on those who are no longer nodes or authorities.
func (a *authority) expelStrangers() {
	for key, s := range a.subscribers {
		if a.core.byKey[key] == nil && a.network.Authority(key) < 0 {
			s.conn.Close()
		}
	}
}
