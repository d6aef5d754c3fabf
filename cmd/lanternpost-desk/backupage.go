package main

// A backup that has stopped being made says nothing by itself. So each whole one leaves its time in the
// spool's folder, and the desk there exports the age, for an alert.

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/wick/internal/base/durable"
)

func (c config) lastBackupFile() string { return filepath.Join(c.node.Dir, "last-backup") }

// noteBackup only warns if it fails, since the backup is whole all the same.
func (c config) noteBackup(began time.Time) {
	// Root may write this, and the desk's user must read it.
	if err := durable.WriteFile(c.lastBackupFile(), []byte(began.UTC().Format(time.RFC3339)), 0o644); err != nil {
		fmt.Printf("Warning: the desk will not know of this backup, so its alert may say that none was made: %v\n", err)
	}
}

// backupAge is in seconds. It is infinite if no backup is known, or if the last is dated after now by more than a clock's slip.
func (c config) backupAge(now time.Time) float64 {
	text, _ := os.ReadFile(c.lastBackupFile())
	began, err := time.Parse(time.RFC3339, string(text))
	if err != nil || began.Sub(now) > time.Hour {
		return math.Inf(1)
	}
	return now.Sub(began).Seconds()
}

func (c config) backupMetric() prometheus.Collector {
	opts := prometheus.GaugeOpts{Name: "lanternpost_backup_age_seconds", Help: "Since the last whole backup that was made on this desk began, or +Inf if there was none."}
	return prometheus.NewGaugeFunc(opts, func() float64 { return c.backupAge(time.Now()) })
}
