package conversation

import (
	"testing"
	"time"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

func TestAStaleRestoreTakesADevicesWordForAReplyFromBeforeLevel5(t *testing.T) {
	now := time.Now()
	ask := format.Ask{{First: format.LegacyID(format.Reply, 0, []byte("on Friday")), Count: 1}}
	tx := &countingTx{records: map[string][]byte{askKey: format.Encode(ask)}}
	s := Step{Head: Head{Stage: Live}, tx: tx, world: World{Now: time.Now, Restored: now, Stale: now, Withheld: now}}
	for _, text := range []string{"on Friday", "at noon"} {
		s.file(Run{Kind: tipline.FromEditor, Texts: [][]byte{[]byte(text)}})
	}
	s.noteRestore(s.world)
	s.WithholdRestored()
	if ws := s.Withholdings(); ws.Have(0) || !ws.Have(1) || s.Out.Saved != 2 || len(s.Notices) > 0 {
		t.Errorf("of the reply that the device has and the next, %v are unconfirmed, %d are not to be sent, and the source is told %q", ws, s.Out.Saved, s.Notices)
	}
}
