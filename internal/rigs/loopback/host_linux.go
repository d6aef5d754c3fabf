package loopback

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// reservations keeps the sockets from the collector, which would close them.
var reservations sync.Map

// NewHost returns a loopback host that is the caller's alone until the process ends.
func NewHost() string {
	var err error
	for range 100 {
		host := net.IPv4(127, byte(1+rand.N(250)), byte(rand.N(256)), byte(1+rand.N(254)))
		err = reserve(host)
		if err == nil {
			return host.String()
		}
	}
	panic(fmt.Sprint("no loopback address can be reserved: ", err))
}

func reserve(host net.IP) error {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: host, Port: reservedPort})
	if err == nil {
		reservations.Store(socket, nil)
	}
	return err
}
