package intake

import (
	"cmp"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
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
	return cmp.Or(c.Admit, carried(cores, c.forSessions(usableMemory(memlimit.FromSystem, memlimit.FromCgroup))))
}

// forSessions returns how much of the machine's memory the seats may count on. A lone node holds every
// session, so each takes all of its bytesPerSession. A stranger can fill the budget as well, and the
// log and the garbage that go with that take as much again.
func (c Config) forSessions(memory uint64) uint64 {
	if len(c.Peers) > 0 {
		return memory
	}
	besides := 2 * uint64(cmp.Or(c.MemoryMiB, defaultMemory)) << 20
	return max(memory-min(besides, memory), memory/4)
}

func carried(cores int, memory uint64) int {
	byCores := sessionsOnOneCore
	if cores >= 2 {
		byCores = sessionsOnTwoCores + (cores-2)*sessionsPerFurther
	}
	return int(min(uint64(byCores), memory/bytesPerSession, defaultAdmit))
}

// usableMemory returns the least of the limits. One that cannot be read is none.
func usableMemory(limits ...memlimit.Provider) uint64 {
	least := ^uint64(0)
	for _, read := range limits {
		if limit, err := read(); err == nil {
			least = min(least, limit)
		}
	}
	return least
}
