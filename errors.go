package wick

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"example.org/wick/internal/base/sockets"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/client/folder"
	"example.org/wick/internal/client/port"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/protocol/driver"
)

// Test for these with [errors.Is]: most are returned wrapped, with the detail.
var (
	// ErrRefused means that the service is at its limit of sessions, and kept nothing of this one.
	ErrRefused = driver.ErrRefused
	// ErrFailed means that the session is over for good, and that bytes not yet reported saved
	// may never arrive. Its records can still be read and changed.
	ErrFailed = driver.ErrFailed
	// ErrUnconfirmed comes with [ErrFailed] if a source was ending a session that the service no longer has. The service
	// has aborted or lost it, or else agreed so long ago that it has forgotten that too. The source cannot tell which.
	ErrUnconfirmed = driver.ErrUnconfirmed
	// ErrEnded means that the session was ended in good order, with all delivered, and carries nothing more.
	ErrEnded = driver.ErrEnded
	// ErrClosed means that this Session or Stream value can no longer be used. The session itself
	// lives on: in the source's folder, or on the intake node that has taken it over.
	ErrClosed = driver.ErrClosed
	// ErrNotSaved means that a disk failed or is full, or that a step panicked. Nothing unsaved was acknowledged, and the
	// last Update either happened in full or did not. To find out, a source closes the session and
	// dials again; the intake loads it again by itself.
	ErrNotSaved = driver.ErrNotSaved
	// ErrNoRoom means that a [Tx] asked for more than there is room for now: see
	// [api.StreamStatus.Room]. A session that is [Opening] has none. Try again after [api.Session.Changed].
	ErrNoRoom = driver.ErrNoRoom
	// ErrNoStream means that the stream is finished and forgotten, or never was.
	ErrNoStream = driver.ErrNoStream
	// ErrReset means that one of the ends abandoned the stream.
	ErrReset = driver.ErrReset
	// ErrWrongKey means that the folder was made with another key.
	ErrWrongKey = folder.ErrWrongKey
	// ErrDamaged means that the folder can no longer be read, with any key: see [Erase].
	ErrDamaged = folder.ErrDamaged
	// ErrNewer means that a folder, a file or the other end is from a later release. Nothing is wrong
	// with it, and nothing was changed: upgrade the program.
	ErrNewer = version.ErrNewer
)

// These are the values of [api.Status.Trouble]. Each says what to do next. The source
// keeps trying whichever it is, and a [Dial] that runs out of time wraps the last.
var (
	// ErrProxy means that the proxy is not there, or is of another kind.
	ErrProxy = errors.New("the proxy cannot be used, so nothing is being sent: " +
		"check that it is running, and that --proxy or ALL_PROXY has its kind and its address")
	// ErrProxyPassword means that the proxy wants a name and password, or refuses those given. It is also an [ErrProxy].
	ErrProxyPassword error = &narrowed{ErrProxy, "the proxy wants a name and password, or refuses those given, so nothing is being sent: " +
		"put the right ones in --proxy or ALL_PROXY, as NAME:PASSWORD@HOST:PORT"}
	// ErrProxyForbids means that the proxy's own rules forbid connections to the gateways. It is also an [ErrProxyBlocked].
	ErrProxyForbids error = &narrowed{ErrProxyBlocked, "the proxy's rules forbid connections to the gateways: " +
		"ask whoever runs it, try --web, or use another proxy"}
	// ErrProxyBlocked means that the proxy answers, but connects to no gateway.
	ErrProxyBlocked = errors.New("the proxy answers, but does not get through to the network: " +
		"check that it is connected (Tor can take a minute), and that the network file is the latest")
	// ErrUnreachable means that no gateway answers: the computer is offline, or its packets are dropped.
	ErrUnreachable = errors.New("no gateway answers: " +
		"check this computer's internet connection, and if that works, try another network or a proxy")
	// ErrGatewaysGone means that none of the gateways that this source keeps to can be reached, and that the network
	// file no longer names any of them. [Config.GatewayDraw] chooses others.
	ErrGatewaysGone = errors.New("this source's gateways have left the network file, and do not answer: " +
		"choose new ones, which will learn this computer's address")
	// ErrPortRefused means that connections to the gateways are refused.
	ErrPortRefused = errors.New("connections to the gateways are refused: " +
		"a firewall may block their port, so try another network or a proxy, and check that the network file is the latest")
	// ErrNetworkFile means that the gateways or the authorities have other keys than the network
	// file gives. The file is stale, or something on the way answers in the gateways' place.
	ErrNetworkFile = errors.New("the network file does not match the network that answers: " +
		"get the latest from where you got this one, and if it is the same, try from another network")
	// ErrCertificateDate means that a gateway's web certificate has run out, or has yet to begin, by this computer's clock.
	ErrCertificateDate = errors.New("a gateway's web certificate is out of date: " +
		"check this computer's date, and if that is right, wait for the network's operators to renew the certificate")
	// ErrCertificate means that a gateway's web certificate is refused for any other reason.
	ErrCertificate = errors.New("a gateway's web certificate is not trusted: " +
		"something on this network may be reading secure connections, so try another")
	// ErrClock means that this computer's clock is too far from the network's, as a gateway gives that. Either may be wrong.
	ErrClock = errors.New("this computer's clock is too far from the network's: " +
		"check its date, time and time zone; if they are right, a gateway is wrong, so try later")
	// ErrSlowLink means that nothing is sent until the person agrees: see [Config.SlowLink].
	ErrSlowLink = errors.New("this connection is so slow that a service which has a guess at its address can confirm it, " +
		"so nothing is being sent: use a faster one, or agree to go on")
	// ErrNetworkDown means that a gateway answers, but has no directory or one with no whole path.
	ErrNetworkDown = errors.New("the gateways answer, but the network behind them is not working: " +
		"there is nothing to put right on this computer, so wait, or try later")
	// ErrUnknownService means that the directory lists no node for the address.
	ErrUnknownService = errors.New("the network knows nobody at this address: " +
		"check the address, and that the network file came from the same place")
	// ErrServiceDown means that the directory lists nodes for the address, and none is working.
	ErrServiceDown = errors.New("the address is known, but its servers are not running: " +
		"there is nothing to put right on this computer, so wait, or try later")
	// ErrOutdated means that the gateways or the service no longer speak any version that this program does.
	// It wraps [ErrNewer]. The session is kept, and goes on under a later release.
	ErrOutdated = fmt.Errorf("the network or the service cannot be used, since %w", version.ErrNewer)
	// ErrServiceOutdated means the reverse: the service runs too early a release for this program.
	ErrServiceOutdated = errors.New("the service runs a release that is too old for this program: " +
		"use the program that the service hands out, or wait until it has upgraded")
	// ErrBusy means that the service is under load, and has set a puzzle that is being solved.
	ErrBusy = errors.New("the line is busy, and lets newcomers in only after some computing: " +
		"leave this running, or try later")
)

// A narrowed error is one case of a wider one, with advice of its own.
type narrowed struct {
	wider error
	text  string
}

func (n *narrowed) Error() string { return n.text }
func (n *narrowed) Unwrap() error { return n.wider }

// diagnoseLink names the trouble behind the failure of a link to a gateway.
func diagnoseLink(err error) error {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	invalid, _ := errors.AsType[x509.CertificateInvalidError](err)
	switch {
	case err == nil, errors.Is(err, context.Canceled):
		return nil
	case errors.Is(err, link.ErrProxyPassword):
		return ErrProxyPassword
	case errors.Is(err, link.ErrProxyForbids):
		return ErrProxyForbids
	case errors.Is(err, link.ErrProxyUnusable):
		return ErrProxy
	case errors.Is(err, link.ErrProxyNoPassage):
		return ErrProxyBlocked
	case errors.Is(err, version.ErrNewer):
		return ErrOutdated
	case errors.Is(err, directory.ErrClock):
		return ErrClock
	case errors.Is(err, link.ErrWrongPeer), errors.Is(err, directory.ErrForged), errors.Is(err, port.ErrNoWeb):
		return ErrNetworkFile
	case invalid.Reason == x509.Expired:
		return ErrCertificateDate
	case untrusted:
		return ErrCertificate
	case errors.Is(err, sockets.ErrRefused):
		return ErrPortRefused
	case errors.Is(err, port.ErrNoDirectory):
		return ErrNetworkDown
	}
	return ErrUnreachable
}

// explainWait adds what is known of the cause to the error of an opening that ran out of time.
func explainWait(status Status, err error) error {
	switch {
	case status.Trouble != nil:
		return fmt.Errorf("%w (%w)", status.Trouble, err)
	case status.Gateways == 0:
		return fmt.Errorf("no gateway could be reached; check the connection and the network file: %w", err)
	}
	return err
}
