package station

import (
	"time"

	"example.org/wick/internal/hop/limits"
)

const (
	// warnAt is how full a table is, in percent, when the operator is told. docs/deploy/alerts.yml has the same.
	warnAt    = 70
	warnEvery = 10 * time.Minute
)

// tagsFor returns how many replay tags a relay or a gateway with so many bytes of memory keeps.
func tagsFor(memory uint64) int {
	const least = 1 << 20
	return int(min(max(memory/limits.MemoryPerTag, least), limits.MostTags))
}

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
