package birth

import (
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
