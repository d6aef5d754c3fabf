package station

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"example.org/wick/internal/hop/node"
)

func TestEachTableIsAnnouncedOnceBeforeItIsFull(t *testing.T) {
	for name, fill := range map[string][3]int{"hold_queue": {75, 0, 0}, "replay_tags": {0, 75, 0}, "sources": {0, 0, 3}} {
		var log bytes.Buffer
		s := &Station{node: &node.Node{Log: slog.New(slog.NewTextHandler(&log, nil)), Counters: new(node.Counters)}, role: Role{MaxSources: 4}}
		s.noteFill(0, 0)
		s.node.Counters.Sources.Store(int64(fill[2]))
		s.noteFill(fill[0], fill[1])
		s.noteFill(fill[0], fill[1])
		if s.node.Counters.Fill.Load() != 75 || strings.Count(log.String(), "\n") != 1 || !strings.Contains(log.String(), name+"=75") {
			t.Errorf("%s is %d%% full: %s", name, s.node.Counters.Fill.Load(), &log)
		}
	}
}
