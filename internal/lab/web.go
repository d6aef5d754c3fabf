package lab

import (
	"errors"
	"net"
	"strconv"

	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/hop/node"
)

// webPortOffset puts a gateway's port for WebSockets clear of every other port of a plan.
const webPortOffset = 10000

// Web has a network's gateways speak WebSocket. With no certificate they do so without TLS,
// which a browser allows on the loopback.
type Web struct {
	Certificate string
	Key         string
}

// webConfig returns a gateway's [web] table, or nil.
func (l *Layout) webConfig(p Process) *node.Web {
	if l.Web == nil {
		return nil
	}
	return &node.Web{Listen: l.listenAddress(p, webPortOffset), Certificate: l.Web.Certificate, Key: l.Web.Key}
}

// offerWeb changes the plan and the network file so that every gateway speaks WebSocket.
func (l *Layout) offerWeb(web *Web) error {
	l.Web = web
	plan, err := netplan.Load(l.dir)
	if err != nil {
		return err
	}
	scheme := "wss://"
	if web.Certificate == "" {
		scheme = "ws://"
	}
	for _, gateway := range plan.Network.Gateways {
		host, port, _ := net.SplitHostPort(gateway.Address)
		number, _ := strconv.Atoi(port)
		plan.OfferWeb(gateway.Identity, scheme+net.JoinHostPort(host, strconv.Itoa(number+webPortOffset))+"/")
	}
	return errors.Join(plan.Write(l.dir), writeJSON(l.path(layoutFile), l))
}
