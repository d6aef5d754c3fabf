package replica

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"example.org/wick/internal/rigs/must"
)

// A bubble's clock is years behind the one that dates files.
func TestOnlyALaterChangeOfItsStampMarksADiskAsCopied(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, os.MkdirAll(datadir.ToMemberDir(dir), 0o700))
	synctest.Test(t, func(t *testing.T) {
		for age, want := range map[time.Duration]bool{0: false, time.Minute: true} {
			writeStamp(dir, time.Now().Add(-age))
			if idle, copied := readStamp(dir); idle != age || copied != want {
				t.Errorf("a file that was changed %v after its stamp is idle for %v, and copied: %t", age, idle, copied)
			}
		}
	})
}
