// Package migrate has the steps that bring a newsroom's spool to the present level. It alone knows the earlier layouts,
// and only the converter links it.
//
// Before level 5 a conversation lived in its latest session, and each return copied it. That session's ID now names its
// box, so no record moves, and the conversation keeps the ID that editors know. Only an archive of level 1 must be copied.
//
// It promises that whatever a source was told is saved, or an editor could see, is there afterwards, at the same
// position. What it cannot put right, it reports.
//
//	level7.go   the steps to level 7, of which repair.go mends what earlier bugs stored. The rest lead to level 5, which level 6 could read
//	heads.go    the earlier heads
//	level1.go   the log of level 1, which had no pages
//	copies.go   first step: drop the copies that returns have left
//	session.go  second step: rewrite each session; streams.go files what it had only acknowledged, and log.go adds entries
//	pointers.go last step: give each codename one conversation
//	salvage.go  what a salvage with losses needs before that
//	archive.go  the parts of level 1
//	mend.go     what a salvage has left out or put back
//	memos.go    what was taken away since a backup: redo.go, redostaff.go and decision.go
//	narrow.go   conversations whose readers are in doubt
//	holders.go  names that have changed hands, by auditlog.go
package migrate

import (
	"context"
	"encoding/json"
	"slices"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
)

// tables are those that have a conversation's own records. Parts and chores may be needed by another session's.
var tables = []string{conversation.HeadKey, conversation.LogTable, conversation.IDTable, conversation.DocumentTable}

// Steps returns them all, for a newsroom that has an archive, or nil, and for its memos.
func Steps(ctx context.Context, archive *Archive, memos *Memos) []rewrite.Step {
	rewriteSessions := func(w *rewrite.Rewrite) error {
		return w.EndEachSession(func(stored *rewrite.Stored) error { return newSession(w, stored, archive != nil).convert() })
	}
	return slices.Concat([]rewrite.Step{
		{Level: 5, Name: "drop copies", Do: dropCopies},
		{Level: 5, Name: "rewrite sessions", Do: rewriteSessions},
		{Level: 5, Name: "divide parts", Do: divideParts},
		{Level: 5, Name: "write ratchet", Do: writeRatchet},
		{Level: 5, Name: "write pointers", Do: writePointers},
		{Level: 5, Name: "copy parts", Do: func(w *rewrite.Rewrite) error { return archive.copyParts(ctx, w) }},
		{Level: 5, Name: "mend entries", Do: mendEntries},
		{Level: 7, Name: "mend a salvage", Do: mendSalvage},
	}, stepsTo7, []rewrite.Step{
		{Level: 7, Name: "heed memos", Do: func(w *rewrite.Rewrite) error { return memos.heed(ctx, w) }},
		{Level: 7, Name: "compare old IDs", Do: compareLegacyIDs},
		{Level: 7, Name: "narrow readers", Do: func(w *rewrite.Rewrite) error { return memos.partHolders(ctx, w) }},
		{Level: 7, Name: "drop memos' records", Do: dropMemoRecords},
	})
}

// IsNewsroom reports whether a cell has what only a newsroom stores: its era, or at levels 1 and 2 an editor's account.
func IsNewsroom(w *rewrite.Rewrite) bool {
	for _, value := range w.Entries("account/") {
		var account struct{ Salt, Hash, Secret any }
		if json.Unmarshal(value, &account) == nil && account.Salt != nil && account.Hash != nil && account.Secret != nil {
			return true
		}
	}
	return w.Entry(checkedKey) != nil
}

// mendEntries removes the shared entries of levels 1 and 2 that nothing reads any more: counts of failed sign-ins,
// and the mark of a cell that had outlived the others.
func mendEntries(w *rewrite.Rewrite) error {
	if w.From > 2 {
		return nil
	}
	for _, prefix := range []string{"attempts/", "survivor"} {
		for key := range w.Entries(prefix) {
			w.PutEntry(key, nil)
		}
	}
	return nil
}
