package birth

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Of returns when a file was made, in nanoseconds, or zero if its file system does not say. A copy is made later.
func Of(path string) int64 {
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &file) != nil || file.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(file.Btime.Sec, int64(file.Btime.Nsec)).UnixNano()
}

// Identity names a file on its device, until the machine reboots. Even an image of the whole disk has another. It is zero if the kernel does not say.
func Identity(path string) int64 {
	boot, err := bootID()
	var file unix.Statx_t
	if err != nil || unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &file) != nil {
		return 0
	}
	sum := sha256.Sum256(fmt.Appendln(nil, boot, file.Dev_major, file.Dev_minor, file.Ino, file.Btime))
	return int64(binary.BigEndian.Uint64(sum[:]))
}

var bootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })
