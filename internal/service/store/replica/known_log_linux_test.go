//go:build slowbugs

package replica

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestDamageInALogThatIsNotCachedIsFound(t *testing.T) {
	if !apart(t) {
		return
	}
	if known.Bug(t, "3502", "it had no trouble") {
		return
	}
	cfg, mount := onExt4(t, "")
	log := crashedAfterTips(t, cfg)
	cfg.proveEvery = 100 * time.Millisecond
	n := start(t, cfg)[0]
	file := must.Get(os.Open(log))(t)
	defer file.Close()
	blankBeneath(t, mount, log, offsetOf(t, log, "early/7"))
	must.Succeed(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	signal(n.doubted)
	time.Sleep(10 * time.Second)
	trouble := n.Trouble()
	n.halt()
	if damage := must.Get(readDisk(cfg))(t).Damage; trouble == nil && damage != "" {
		t.Errorf("it had no trouble, and its next start finds that %s", damage)
	}
}
