package replica

import (
	"os"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

// A folder in the place of the level's file stands for a full disk: either way the file cannot be written.
func TestANodeThatCannotNoteAFinishedUpgradeDoesNotPassForOneThatCanGoBack(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1089", "the node reports the earlier level, and no trouble") {
		return
	}
	cfg := create(t, 1)[0]
	n := start(t, cfg)[0]
	pretendUpgraded(t, n, cfg.Address)
	must.Succeed(t, os.Remove(levelPath(cfg.Dir)))
	must.Succeed(t, os.Mkdir(levelPath(cfg.Dir), 0o700))
	admin := adminOf(t, cfg)
	must.Succeed(t, admin.FinishUpgrade(patient(t), nextLevel))
	var status NodeStatus
	tells := func() bool {
		eventually(t, "an answer", func() bool {
			status = admin.Status(patient(t))[0]
			return status.Up
		})
		return status.Level == nextLevel || len(status.Verdict) > 0
	}
	if !known.Soon(tells) {
		t.Error("the node reports the earlier level, and no trouble")
	}
}
