package main

import (
	"math"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestOnlyAWholeBackupCountsAsTheLast(t *testing.T) {
	virtual.Test(t, testOnlyAWholeBackupCountsAsTheLast)
}

func testOnlyAWholeBackupCountsAsTheLast(t *testing.T) {
	layFolders(t, "old")
	cfg := must.Get(loadConfig("old.toml"))(t)
	if backUp(t, left.empty, "exit 1") == nil || backUp(t, left.full, "") == nil {
		t.Fatal("a backup with no spool, or one that lacks parts, succeeded")
	}
	if age := cfg.backupAge(time.Now()); !math.IsInf(age, 1) {
		t.Errorf("after two failures the last backup is %v s old", age)
	}
	began := time.Now()
	must.Succeed(t, backUp(t, left.empty, ""))
	const days = 3 * 24 * time.Hour
	age := cfg.backupAge(time.Now().Add(days))
	if age < days.Seconds() || age > (days+time.Since(began)+time.Second).Seconds() {
		t.Errorf("three days later it is %v s old", age)
	}
	if age := cfg.backupAge(began.Add(-days)); !math.IsInf(age, 1) {
		t.Errorf("one that was dated by a clock three days ahead is %v s old", age)
	}
}
