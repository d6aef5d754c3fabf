package archivelog

import (
	"testing"
	"time"

	"example.org/wick/internal/rigs/virtual"
)

func TestALeaseLapsesWhileItsMachineIsSuspended(t *testing.T) {
	slept := time.Now()
	var l Lease
	l.Renew(slept)
	woke := virtual.Suspended(slept, time.Minute)
	if !l.Holds(0, slept, time.Time{}) || l.Holds(0, woke, time.Time{}) || l.Lend(woke, time.Time{}).Left > 0 {
		t.Error("it does not hold until the suspend, and no longer")
	}
}
