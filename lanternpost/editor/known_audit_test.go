package editor

import (
	"bytes"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/virtual"
)

func TestARepeatThroughAnotherFolderIsNotAuditedAsFailed(t *testing.T) {
	if known.Bug(t, "2050", "every request succeeded") {
		return
	}
	virtual.Test(t, testARepeatThroughAnotherFolderIsNotAuditedAsFailed)
}

func testARepeatThroughAnotherFolderIsNotAuditedAsFailed(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	for range 2 {
		mara.hire("omar", true).call(200, "POST", path(s)+"/messages", object{"id": "a", "text": "go on"})
	}
	if log := mara.call(200, "GET", "/api/audit?editor=omar&outcome=failed", nil); bytes.Contains(log, []byte("wrote to the source")) {
		t.Errorf("every request succeeded, and the audit log has %s", log)
	}
}
