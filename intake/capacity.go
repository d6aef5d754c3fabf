package intake

import (
	"cmp"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"strconv"
	"strings"
)

// With no admit set, a node admits as many sessions in its cluster as its own machine could carry
// through a surge. Every node saves every session, so more nodes do not raise the figure.
// journal/overload.md has the measurements.
const (
	// Much of a lone core goes on what a node does at any load. Beyond two, etcd's one thread
	// for applying commits is the limit, and further cores only leave it in peace.
	sessionsOnOneCore  = 15_000
	sessionsOnTwoCores = 45_000
	sessionsPerFurther = 7_500
	// bytesPerSession leaves room for the sessions of a node that has died, and for the kernel's cache.
	bytesPerSession = 48 << 10
)

// sessionLimit returns the most sessions that the cluster may have.
func (c Config) sessionLimit() int {
	cores := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return cmp.Or(c.Admit, carried(cores, usableMemory(os.DirFS("/"))))
}

func carried(cores int, memory int64) int {
	byCores := sessionsOnOneCore
	if cores >= 2 {
		byCores = sessionsOnTwoCores + (cores-2)*sessionsPerFurther
	}
	return int(min(int64(byCores), memory/bytesPerSession, defaultAdmit))
}

// usableMemory returns the machine's memory, or the limit of this process's control group if that
// is less. Where neither can be read, memory sets no limit.
func usableMemory(root fs.FS) int64 {
	least := int64(math.MaxInt64)
	var kib int64
	text, _ := fs.ReadFile(root, "proc/meminfo")
	if _, err := fmt.Sscanf(string(text), "MemTotal: %d kB", &kib); err == nil {
		least = kib << 10
	}
	for group := controlGroup(root); ; group = path.Dir(group) {
		text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", group, "memory.max"))
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			least = min(least, limit)
		}
		if group == "/" {
			return least
		}
	}
}

// controlGroup returns the path of this process's group, from the top of version 2's tree.
func controlGroup(root fs.FS) string {
	text, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(text)) {
		if group, ok := strings.CutPrefix(line, "0::"); ok {
			return path.Join("/", strings.TrimSpace(group))
		}
	}
	return "/"
}
