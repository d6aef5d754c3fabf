// Package loopback gives out addresses on this machine that nothing else takes, even while nobody listens on them.
// They are for a server that must know its address before it starts, or that restarts. Any other should bind port 0.
package loopback

import (
	"fmt"
	"sync"
	"sync/atomic"

	"example.org/wick/internal/base/netio"
)

// reservedPort is held on each host that is in use, here and by lanternpost/browsertest/loopback.js.
// The ports that follow it are far below those that the kernel gives out by itself.
const reservedPort = 2000

var (
	ownHost    = sync.OnceValue(NewHost)
	portsGiven atomic.Int32
)

// Address returns a new port on a host of this process's own.
func Address() string {
	for {
		address := fmt.Sprint(ownHost(), ":", reservedPort+portsGiven.Add(1))
		// Something may listen on that port of every host.
		if l, err := netio.Listen("tcp", address); err == nil {
			l.Close()
			return address
		}
	}
}
