package newsroom_test

import (
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestARestoreGivesBackNoReplyOfAHistoryThatWasWithheldBeforeItsBackup(t *testing.T) {
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	sources, _ := tipAndBackUp(t, r, 1)
	s := sources[0]
	must.Succeed(t, s.WithholdHistory(testservice.Context(t)))
	s.Close()
	reply(t, r.Rooms[0], s.ID, "on Friday")
	restore := backUpAgain(t, r)
	s.Resume()
	agree(t, r.Rooms[0], s, []string{"tip"}, []string{"on Friday"})
	s.Close()
	restore()
	wantNothingBack(t, r, s)
}
