package lab

import (
	"fmt"
	"math/rand/v2"
)

// loopback picks an address for one run, so that several can share a machine.
func loopback() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
}
