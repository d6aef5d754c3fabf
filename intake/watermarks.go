package intake

// Disks that are all put back cannot tell. The relays of the first layer can: see package watermark.
// Only a mark that this cell has sealed stops it, so a relay can raise a doubt, but not refuse a sound spool.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/wick/internal/hop/watermark"
	"example.org/wick/internal/service/store"
)

// compareEvery bounds how long a node goes on serving once another has found that the spool has gone back.
const compareEvery = 2 * time.Second

// ErrWentBack means that a node will not serve, since its cell has lost writes that it had confirmed.
var ErrWentBack = store.ErrWentBack

const wentBackAdvice = "a relay remembers a confirmed write that this cell no longer has, as when all its disks are put back to a copy or made anew, so it will not serve. " +
	"Stop every node of the cell. If you have the later disks, put them all back. To go on without what is lost, run " +
	"`wick cluster salvage INTAKE_FILE spool.backup --accept-loss` here, and restore that file: see \"When every disk has gone back\" in docs/deploy.md"

var (
	errNoWatermark = errors.New("no relay remembers a reply of this cell's")
	errUnaccounted = errors.New("a relay has seen a reply that the spool cannot account for, as after a restore")
)

// watermark names the commits that this node's replies rest on.
func (n *Node) watermark() (mark watermark.Mark, ok bool) {
	progress, ok := n.store.Progress()
	if !ok {
		return mark, false
	}
	return n.watermarkKey.Seal(n.store.Era(), progress), true
}

// askRelays fails if the spool has gone back. There is a doubt unless it has every commit that a relay has seen a reply of.
func (n *Node) askRelays() (doubt, err error) {
	ctx, cancel := context.WithTimeout(n.ctx, witnessTimeout)
	defer cancel()
	unheard := n.port.AwaitWatermarks(ctx)
	doubt, err = n.compareWatermarks()
	return errors.Join(unheard, doubt), err
}

// heedLateRelays stops the node on the word of a relay that it could not hear at its start, or that only another node has heard.
func (n *Node) heedLateRelays() {
	for {
		select {
		case <-n.port.MoreWatermarks: // the relay is sent nothing meanwhile
		case <-time.After(compareEvery):
		case <-n.ctx.Done():
			return
		}
		if _, err := n.compareWatermarks(); errors.Is(err, ErrWentBack) {
			n.stop(err)
		}
	}
}

// compareWatermarks is askRelays, by those that have answered so far.
func (n *Node) compareWatermarks() (doubt, err error) {
	marks, cleared := n.port.Watermarks() // before the spool is read, since other nodes may be serving
	// No block would be spent twice. But the sources would not knock, and so not learn of sessions that old disks lack.
	if len(marks) == 0 {
		doubt = errNoWatermark
	}
	var saved []store.Progress
	for _, mark := range marks {
		if progress, ok := n.watermarkKey.Open(n.store.Era(), mark); ok {
			saved = append(saved, progress)
		} else {
			doubt = errUnaccounted
		}
	}
	hasAll, err := n.store.Compare(n.ctx, saved)
	if err == nil {
		cleared()
	}
	if errors.Is(err, ErrWentBack) {
		err = fmt.Errorf("%w (%s): %s", err, n.cfg.Dir, wentBackAdvice)
	}
	if !hasAll {
		doubt = errUnaccounted
	}
	return doubt, err
}
