package folder

import (
	"os"
	"syscall"
)

// growBy is how much a log's file grows at a time. A commit that fits changes neither its length nor its blocks,
// and so costs the disk half the writes. See journal/where-the-time-goes.md.
const growBy = 16 << 10

// syncData leaves out only the file's times.
func syncData(file *os.File) error {
	for {
		if err := syscall.Fdatasync(int(file.Fd())); err != syscall.EINTR {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
