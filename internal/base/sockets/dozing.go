package sockets

import (
	"net"
	"time"
)

// dozingProbe is longer than a gateway goes without a beacon, so a link that works needs no keep-alive.
const dozingProbe = 6 * time.Minute

// AllowDozing, if on, lets a link be idle for minutes before TCP probes it. Like Tune, it is best effort.
func AllowDozing(c net.Conn, on bool) {
	if tcp, bare := c.(*net.TCPConn); bare && on {
		tcp.SetKeepAlivePeriod(dozingProbe)
	}
}
