package migrate

import (
	"fmt"

	"example.org/wick"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
)

// dropCopies removes each conversation that a return had copied whole, and had yet to remove. It goes by the earlier
// heads, and so comes before any is rewritten. A return that had not finished copying is dropped instead: see [session.convert].
func dropCopies(w *rewrite.Rewrite) error {
	var copied []wick.SessionID
	for r, err := range w.Table("head") {
		if err != nil {
			return err
		}
		h, err := decodeHead(w.From, r.Value)
		if err != nil {
			return fmt.Errorf("the head of %x: %w", r.Session, err)
		}
		if h.Tidy != (wick.SessionID{}) {
			copied = append(copied, h.Tidy)
		}
	}
	for _, id := range copied {
		err := w.Session(id, func(s *rewrite.Stored) error {
			h, err := decodeHead(w.From, s.Get(conversation.HeadKey))
			if h.Stage == frozen { // only a salvage leaves it otherwise, and it may then have more than its copy
				dropRecords(s)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func dropRecords(s *rewrite.Stored) {
	for _, table := range tables {
		for _, key := range s.Keys(table) {
			s.Delete(key)
		}
	}
}
