package intake

// Most releases read what the one before stored, and so run beside it. One that cannot has a [rewrite.Conversion].
// Below the level of that, a node keeps its copy of the spool, changes nothing, and serves nobody. So the earlier
// release can still come back. Once an operator has finished the upgrade the leader converts the spool, and then all serve.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/rewrite"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
)

const (
	// convertEvery is how often a waiting node looks at the level, and whether the conversion is done.
	convertEvery = 100 * time.Millisecond
	// convertAgain is the pause after a conversion has failed.
	convertAgain = 5 * time.Second
)

// awaitConversion returns once the service can use the spool. The node has taken no shard.
func (n *Node) awaitConversion() error {
	defer n.store.SetPaused("")
	for said := ""; ; {
		why, pause, err := n.tryToConvert()
		if err != nil && n.ctx.Err() == nil {
			why = fmt.Sprint("its conversion has failed, and will be tried again: ", err)
			n.reportStarting(why)
		}
		if why == "" && err == nil {
			return nil
		}
		if why != said {
			n.log.Warn("this node serves nobody yet", "why", why)
			said = why
		}
		select {
		case <-time.After(pause):
		case <-n.ctx.Done():
			return context.Cause(n.ctx)
		}
	}
}

// reportStarting makes why the node's only trouble.
func (n *Node) reportStarting(why string) {
	n.store.Examine(func() []health.Trouble { return []health.Trouble{{Kind: health.Starting, Why: why}} })
}

// tryToConvert returns what the node waits for, if anything, and for how long.
func (n *Node) tryToConvert() (why string, pause time.Duration, err error) {
	conversion := rewrite.Of(n.ctx)
	if n.Level() < conversion.Level {
		why = "this release waits for `wick cluster finish-upgrade`"
		n.reportStarting(why)
		n.store.SetPaused(why)
		return why, convertEvery, nil
	}
	n.store.SetPaused("")
	note, err := n.store.Get(n.ctx, replica.ConvertKey) // it was saved together with the level
	if err != nil || note.Value == nil {
		return "", convertAgain, err
	}
	why = "the spool is being converted"
	n.reportStarting(why)
	if !n.store.Leading() {
		return why, convertEvery, nil
	}
	began := time.Now()
	n.log.Info("converting the spool")
	err = conversion.Convert(rewrite.Cell{
		Spool: liveSpool{n.ctx, n.store}, Now: n.Now(), Era: n.Era(), Revocations: int(n.protocol.Revocations), PackTables: n.cfg.PackTables,
	})
	if errors.Is(err, store.ErrConflict) { // another node has led meanwhile
		return why, convertEvery, nil
	}
	if err == nil {
		n.log.Info("converted the spool", "took", time.Since(began).String())
	}
	return "", convertAgain, err
}

// A liveSpool is the cell, for a conversion.
type liveSpool struct {
	ctx   context.Context
	store *store.Store
}

func (s liveSpool) Page(prefix, after string, limit int) ([]store.Entry, error) {
	return s.store.RangeAt(0, prefix, after, limit)
}

func (s liveSpool) Commit(revision int64, changes []store.Change) error {
	if err := s.store.SwapAll(s.ctx, changes, revision); err != nil {
		return err
	}
	_, err := s.store.AsOfNow(s.ctx)
	return err
}
