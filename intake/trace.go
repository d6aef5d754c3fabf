package intake

import (
	"slices"

	"example.org/wick/api"
	"example.org/wick/internal/protocol/session"
)

// report tells the trace of a batch that has been saved.
func (r *resident) report(events []session.Event) {
	t := r.shard.node.cfg.Trace
	for _, e := range events {
		if e.Kind == session.Stocked {
			r.traced = append(r.traced, e.Blocks...)
		} else {
			r.traced = slices.DeleteFunc(r.traced, func(b session.BlockID) bool { return slices.Contains(e.Blocks, b) })
		}
		switch {
		case e.Kind == session.Stocked && t.Stocked != nil:
			t.Stocked(r.id, session.BlocksAs[api.BlockID](e.Blocks))
		case e.Kind == session.Discarded && t.Discarded != nil:
			t.Discarded(r.id, session.BlocksAs[api.BlockID](e.Blocks))
		case e.Kind == session.Spent && t.Spent != nil:
			t.Spent(r.id, api.BlockID(e.Blocks[0]), api.Purpose(e.Purpose))
		case e.Kind == session.Starved && t.Starved != nil:
			t.Starved(r.id, api.StreamID(e.Stream), int64(e.End))
		}
	}
}

// reportStopped tells the trace that the stock has gone with the session.
func (r *resident) reportStopped() {
	if len(r.traced) > 0 {
		r.report([]session.Event{{Kind: session.Discarded, Blocks: slices.Clone(r.traced)}})
	}
}
