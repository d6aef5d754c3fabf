package migrate

import (
	"testing"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/archive"
)

func TestAVoidingLeavesAnOldConversationItsID(t *testing.T) {
	if known.Bug(t, "K36", "the ID has changed") {
		return
	}
	entries, id := cellWith(t, "the first tip of unsent")
	kept := convertWith(t, entries, id, func(*rewrite.Stored) {})[id]
	voided := convertWith(t, entries, id, func(s *rewrite.Stored) { s.Streams[0].Unread = frame(kindChoice, []byte{2}) })[id]
	if kept.Head.ID != voided.Head.ID {
		t.Error("the ID has changed")
	}
}

func TestAnEarlierHoldersLinesAreNotThePresentOnesIfTheArchiveWasDown(t *testing.T) {
	if known.Bug(t, "K42", "is the present holder's") {
		return
	}
	live := archive.Folder(t.TempDir())
	w := cellWithZoe(1)
	putBundle(t, w, live, 9, "zoe", "searched", "folded")
	if convertBeside(t, w, archiveThatIsDown{live}) != nil || entryOf[account](w, "account/z").Removed {
		return
	}
	must.Succeed(t, (&Memos{Live: live}).readAudit(t.Context(), w, now, func(part auditPart) {
		for _, value := range part.lines {
			if decodeLine(value).Editor == "zoe" {
				t.Errorf("%s is the present holder's", value)
			}
		}
	}))
}
