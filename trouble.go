package wick

import (
	"errors"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/client/port"
)

// These are the values of [Status.Trouble]. Each says what to do next. The source
// keeps trying whichever it is, and a [Dial] that runs out of time wraps the last.
var (
	// ErrProxy means that the proxy is not there, is of another kind, or refuses the password.
	ErrProxy = port.ErrProxy
	// ErrProxyBlocked means that the proxy answers, but connects to no gateway.
	ErrProxyBlocked = port.ErrProxyBlocked
	// ErrUnreachable means that no gateway answers: the computer is offline, or its packets are dropped.
	ErrUnreachable = port.ErrUnreachable
	// ErrPortRefused means that connections to the gateways are refused.
	ErrPortRefused = port.ErrPortRefused
	// ErrNetworkFile means that the gateways or the authorities have other keys than the network
	// file gives. The file is stale, or something on the way answers in the gateways' place.
	ErrNetworkFile = port.ErrNetworkFile
	// ErrClock means that this computer's clock is too far from the network's.
	ErrClock = port.ErrClock
	// ErrNetworkDown means that a gateway answers, but has no directory or one with no whole path.
	ErrNetworkDown = port.ErrNetworkDown
	// ErrUnknownService means that the directory lists no node for the address.
	ErrUnknownService = port.ErrUnknownService
	// ErrServiceDown means that the directory lists nodes for the address, and none is working.
	ErrServiceDown = port.ErrServiceDown
	// ErrOutdated means that the gateways or the service no longer speak any version that this program does.
	// It wraps [ErrNewer]. The session is kept, and goes on under a later release.
	ErrOutdated = port.ErrOutdated
	// ErrServiceOutdated means the reverse: the service runs too early a release for this program.
	ErrServiceOutdated = errors.New("the service runs a release that is too old for this program: " +
		"use the program that the service hands out, or wait until it has upgraded")
	// ErrBusy means that the service is under load, and has set a puzzle that is being solved.
	ErrBusy = errors.New("the line is busy, and lets newcomers in only after some computing: " +
		"leave this running, or try later")
)

// troubleAfter is how long trouble must last to be reported. One gateway
// that is down is no trouble, if the next one tried answers.
const troubleAfter = 3 * time.Second

// diagnose says what keeps the source from the service at this instant, if it knows.
func (s *source) diagnose() error {
	trouble := s.port.Diagnose()
	switch mismatch := s.machine.Mismatch(); {
	case trouble != nil:
		return trouble
	case s.view != nil && s.view.Charter(s.address).Revocations < s.machine.Revocations():
		return ErrServiceDown // the view is from before a revocation that this source has seen, so its nodes are void
	case errors.Is(mismatch, version.ErrNewer):
		return ErrOutdated
	case mismatch != nil:
		return ErrServiceOutdated
	case s.puzzle.Load() != nil:
		return ErrBusy
	}
	return nil
}

// nextDiagnosis asks for a pass in a second, if someone is waiting to hear of trouble and
// there may be some. A quiet source's own passes can be a minute apart.
func (s *source) nextDiagnosis(now time.Time) time.Time {
	well := s.mailboxes > 0 && s.trouble.since.IsZero()
	if well || s.trouble.tell == nil {
		return time.Time{}
	}
	return now.Add(time.Second)
}

// A troubleWatch reports trouble only once it has lasted, since most passes by itself.
type troubleWatch struct {
	tell    func(error) // Config.OnTrouble
	since   time.Time   // when the trouble began, or zero if there is none
	lasting error       // what is reported
}

func (w *troubleWatch) note(now time.Time, trouble error) {
	switch {
	case trouble == nil:
		w.since = time.Time{}
	case w.since.IsZero():
		w.since = now
		return
	case now.Sub(w.since) < troubleAfter:
		return
	}
	if trouble != w.lasting && w.tell != nil {
		w.tell(trouble)
	}
	w.lasting = trouble
}
