package station

import "time"

const (
	// warnAt is how full a table is, in percent, when the operator is told. docs/deploy/alerts.yml has the same.
	warnAt    = 70
	warnEvery = 10 * time.Minute
)

// noteFill shows how full the fullest of the node's tables is, and warns well before that turns anything away.
func (s *Station) noteFill(held, tags int) {
	sources := 0
	if s.role.MaxSources > 0 {
		sources = 100 * int(s.node.Counters.Sources.Load()) / s.role.MaxSources
	}
	fill := max(held, tags, sources)
	s.node.Counters.Fill.Store(int64(fill))
	if fill >= warnAt && time.Since(s.warned) >= warnEvery {
		s.warned = time.Now()
		s.node.Log.Warn("this node is filling up: add another beside it", "percent_of_hold_queue", held, "of_replay_tags", tags, "of_sources", sources)
	}
}
