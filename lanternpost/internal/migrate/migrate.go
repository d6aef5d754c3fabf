// Package migrate converts a newsroom's spool of level 1, 2, 3 or 4 to level 5. It alone knows the earlier layouts.
//
// Before level 5 a conversation lived in its latest session, and each return copied it. That session's ID now names its
// box, so no record moves, and the conversation keeps the ID that editors know. Only an archive of level 1 is changed.
//
// It promises that whatever a source was told is saved, or an editor could see, is there afterwards, at the same
// position. That holds however often the conversion is cut short: see [rewrite.Rewrite].
//
//	heads.go    the earlier heads
//	level1.go   the log of level 1, which had no pages
//	copies.go   first step: drop the copies that returns have left
//	session.go  second step: rewrite each session; streams.go files what it had only acknowledged, and log.go adds entries
//	ratchet.go  give the cell the ratchet that its earlier backups will get too
//	pointers.go last step: give each codename one conversation
//	salvage.go  what a salvage with losses needs before that
//	archive.go  the parts of level 1
package migrate

import (
	"context"
	"errors"
	"fmt"

	"example.org/wick/internal/service/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
)

// Level is the one that the conversion leads to.
const Level = 5

// tables are those that have a conversation's own records. Parts and chores may be needed by another session's.
var tables = []string{conversation.HeadKey, conversation.LogTable, conversation.IDTable, conversation.DocumentTable}

// Conversion returns the conversion, for a newsroom that has an archive, or nil.
func Conversion(ctx context.Context, archive *Archive) rewrite.Conversion {
	return rewrite.Conversion{Level: Level, Run: func(w *rewrite.Rewrite) error {
		convert := func(stored *rewrite.Stored) error {
			s := session{Stored: stored, level: w.From(), now: w.Now, revocations: w.Revocations, hasArchive: archive != nil}
			return s.convert()
		}
		steps := []struct {
			name string
			do   func(*rewrite.Rewrite) error
		}{
			{"drop copies", dropCopies},
			{"rewrite sessions", func(w *rewrite.Rewrite) error { return w.EachSession(convert) }},
			{"divide parts", divideParts},
			{"write ratchet", writeRatchet},
			{"write pointers", writePointers},
			{"rewrite parts", func(w *rewrite.Rewrite) error { return archive.rewriteParts(ctx, w) }},
			{"mend entries", mendEntries},
		}
		for _, step := range steps {
			if err := w.Step(step.name, func() error { return step.do(w) }); err != nil {
				return err
			}
		}
		return nil
	}}
}

// mendEntries removes the shared entries of levels 1 and 2 that nothing reads any more: counts of failed sign-ins,
// and the mark of a cell that had outlived the others.
//
// Those levels come only through a restore, and had no names for eras. So the newsroom is given an earlier one, and looks
// for memos. The desk is given the present one, or it would suspend every account for want of a memo that nobody ever wrote.
func mendEntries(w *rewrite.Rewrite) error {
	if w.From() > 2 {
		return nil
	}
	for _, prefix := range []string{"attempts/", "survivor"} {
		for e, err := range w.Entries(prefix) {
			if err == nil {
				err = w.PutEntry(e.Key, nil)
			}
			if err != nil {
				return err
			}
		}
	}
	return errors.Join(w.PutEntry("conversation-era", []byte("0")), w.PutEntry("desk-era", fmt.Appendf(nil, `{"Era":%d}`, w.Era)))
}
