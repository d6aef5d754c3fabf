package replica

import (
	"bytes"
	"os"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"example.org/wick/internal/rigs/must"
)

// blankBeneath blanks one block of a file on the disk, and leaves it in the kernel's cache, as a failed sync does.
// It returns a test of whether the disk has the block again.
func blankBeneath(t *testing.T, mount, path string, offset int64) (mended func() bool) {
	shell(t, `sync -f $1`, mount)
	block := must.Get(os.ReadFile(path))(t)[offset-offset%4096:]
	block = block[:min(len(block), 4096)]
	image := must.Get(os.OpenFile(mount+".image", os.O_RDWR, 0))(t)
	t.Cleanup(func() { image.Close() })
	file := must.Get(os.Open(path))(t)
	defer file.Close()
	const mapBlock = 1 // FIBMAP
	number := uint32(offset / 4096)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, file.Fd(), mapBlock, uintptr(unsafe.Pointer(&number))); errno != 0 || number == 0 {
		t.Fatalf("%s has no block at %d: %v", path, offset, errno)
	}
	at := int64(number) * 4096
	must.Get(image.WriteAt(make([]byte, 4096), at))(t)
	return func() bool {
		got := make([]byte, len(block))
		must.Get(image.ReadAt(got, at))(t)
		return bytes.Equal(got, block)
	}
}

func TestANodeDoesNotBuildOnWritesThatOnlyTheCacheHas(t *testing.T) {
	if !apart(t) {
		return
	}
	cfg, mount := onExt4(t, "")
	log := crashedAfterTips(t, cfg)
	blankBeneath(t, mount, log, offsetOf(t, log, "late/0")) // whose block no later write shares
	n := start(t, cfg)[0]
	saveTip(t, n)
	n.halt()
	shell(t, `umount $1; mount -o loop $1.image $1`, mount)
	expectTip(t, start(t, cfg)[0])
}

func TestDamageBeneathTheCacheIsMendedAsANodeRuns(t *testing.T) {
	if !apart(t) {
		return
	}
	cfg, mount := onExt4(t, "")
	log := crashedAfterTips(t, cfg)
	cfg.proveEvery = time.Hour
	db := datadir.ToBackendFileName(cfg.Dir)
	var record int64
	for _, p := range treePages(t, db) {
		if bytes.Contains(p.text, []byte(dataSpace+"early/7")) {
			record = int64(p.offset)
		}
	}
	n := start(t, cfg)[0]
	inDatabase := blankBeneath(t, mount, db, record)
	inLog := blankBeneath(t, mount, log, offsetOf(t, log, "early/7"))
	signal(n.doubted)
	eventually(t, "the disk to be mended", func() bool { return inDatabase() && inLog() })
	must.Succeed(t, n.Trouble())
}
