package port

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
)

// The kinds of trouble that keep a source from its service. Each says what is
// wrong, a colon, and what to do next. Package wick documents them.
var (
	ErrProxy = errors.New("the proxy cannot be used, so nothing is being sent: " +
		"check that it is running, and that --proxy or ALL_PROXY has its address and any password")
	ErrProxyBlocked = errors.New("the proxy answers, but does not get through to the network: " +
		"check that it is connected (Tor can take a minute), and that the network file is the latest")
	ErrUnreachable = errors.New("no gateway answers: " +
		"check this computer's internet connection, and if that works, try another network or a proxy")
	ErrPortRefused = errors.New("connections to the gateways are refused: " +
		"a firewall may block their port, so try another network or a proxy, and check that the network file is the latest")
	ErrNetworkFile = errors.New("the network file does not match the network that answers: " +
		"get the latest from where you got this one, and if it is the same, try from another network")
	ErrClock = errors.New("this computer's clock is too far from the network's: " +
		"set its date, time and time zone")
	ErrNetworkDown = errors.New("the gateways answer, but the network behind them is not working: " +
		"there is nothing to put right on this computer, so wait, or try later")
	ErrUnknownService = errors.New("the network knows nobody at this address: " +
		"check the address, and that the network file came from the same place")
	ErrServiceDown = errors.New("the address is known, but its servers are not running: " +
		"there is nothing to put right on this computer, so wait, or try later")
	ErrOutdated = fmt.Errorf("the network or the service cannot be used, since %w", version.ErrNewer)
)

// ErrNoWeb means that WebSocket was asked for, and the network file gives no address for it.
var ErrNoWeb = errors.New("the network file gives no web address for the gateways, which a browser, --web and an HTTP proxy need: " +
	"get the latest network file, or connect another way")

var errNoDirectory = errors.New("it answered, but sent no directory in time")

// Diagnose says why packets cannot reach the service now. It returns one of the
// errors above, unwrapped, or nil if it knows of nothing wrong. It sends nothing.
func (c *Client) Diagnose() error {
	if !c.linked() {
		return diagnoseLink(c.Trouble())
	}
	v := c.View()
	if v == nil || len(c.Mailboxes()) == 0 {
		return ErrNetworkDown
	}
	for layer := range directory.Layers {
		if len(v.Nodes(layer)) == 0 {
			return ErrNetworkDown
		}
	}
	if len(c.destination(v).Working) > 0 {
		return nil
	}
	if len(v.Cells(c.cfg.Service)) > 0 {
		return ErrServiceDown
	}
	return ErrUnknownService
}

// linked reports whether any gateway is connected.
func (c *Client) linked() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.sample, func(g *guard) bool { return g.line != nil })
}

// diagnoseLink names the trouble behind the failure of a link to a gateway.
func diagnoseLink(err error) error {
	switch {
	case err == nil, errors.Is(err, context.Canceled):
		return nil
	case errors.Is(err, link.ErrProxyUnusable):
		return ErrProxy
	case errors.Is(err, link.ErrProxyNoPassage):
		return ErrProxyBlocked
	case errors.Is(err, version.ErrNewer):
		return ErrOutdated
	case errors.Is(err, directory.ErrClock):
		return ErrClock
	case errors.Is(err, link.ErrWrongPeer), errors.Is(err, directory.ErrForged), errors.Is(err, ErrNoWeb):
		return ErrNetworkFile
	case errors.Is(err, errRefused):
		return ErrPortRefused
	case errors.Is(err, errNoDirectory):
		return ErrNetworkDown
	}
	return ErrUnreachable
}
