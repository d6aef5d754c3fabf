package volatile

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/base/durable"
)

const (
	prefix  = "/dev/shm/wick-volatile-"
	keptFor = time.Minute
	// Each file begins with the machine's uptime.
	stampSize = 8
)

var sweeping sync.Once

func pathOf(user int, name string) string {
	return fmt.Sprintf("%s%d-%x", prefix, user, sha256.Sum256([]byte(name)))
}

// uptime counts a suspend too, and nobody can set it.
func uptime() time.Duration {
	var now unix.Timespec
	unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel that Go runs on has it
	return time.Duration(now.Nano())
}

// put replaces a value, or else removes the earlier one.
func put(name string, value []byte) {
	sweeping.Do(sweep)
	path := pathOf(os.Geteuid(), name)
	text := append(binary.BigEndian.AppendUint64(nil, uint64(uptime())), value...)
	if durable.WriteFile(path, text, 0o644) != nil {
		durable.Remove(path)
	}
}

// get returns the later of this user's and root's.
func get(name string) (value []byte, age time.Duration) {
	for _, user := range []int{os.Geteuid(), 0} {
		if v, a := read(user, pathOf(user, name)); v != nil && (value == nil || a < age) {
			value = v
			age = a
		}
	}
	return value, age
}

func read(user int, path string) (value []byte, age time.Duration) {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0) // any user may have put something there
	if err != nil {
		return nil, 0
	}
	defer f.Close()
	var file unix.Stat_t
	if unix.Fstat(int(f.Fd()), &file) != nil || int(file.Uid) != user {
		return nil, 0
	}
	text, err := io.ReadAll(f)
	if err != nil || len(text) < stampSize {
		return nil, 0
	}
	return text[stampSize:], uptime() - time.Duration(binary.BigEndian.Uint64(text))
}

func sweep() {
	paths, _ := filepath.Glob(prefix + "*") // the pattern is well formed
	for _, path := range paths {
		if _, age := read(os.Geteuid(), path); age > keptFor {
			durable.Remove(path)
		}
	}
}
