package wick

import (
	"errors"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/directory"
)

// diagnose says what keeps the source from the service at this instant, if it knows.
func (s *source) diagnose() error {
	trouble := s.diagnosePath()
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

// diagnosePath says why packets cannot reach the service, if it knows. It sends nothing.
func (s *source) diagnosePath() error {
	if !s.port.Linked() {
		return s.diagnoseGateways()
	}
	switch held, slow := s.port.HeldBack(); {
	case held && slow:
		return ErrSlowLink
	case held:
		return nil
	}
	v := s.port.View()
	if v == nil || len(s.port.Mailboxes()) == 0 {
		return ErrNetworkDown
	}
	for layer := range directory.Layers {
		if len(v.Nodes(layer)) == 0 {
			return ErrNetworkDown
		}
	}
	switch {
	case len(v.Cell(s.address, s.machine.Cell()).Working) > 0:
		return nil
	case len(v.Cells(s.address)) > 0:
		return ErrServiceDown
	}
	return ErrUnknownService
}

// diagnoseGateways says why no gateway is linked. Silence alone never shows that they are gone, or whoever
// took them down could have the person told to try others.
func (s *source) diagnoseGateways() error {
	trouble := diagnoseLink(s.port.Trouble())
	switch trouble {
	case ErrUnreachable, ErrPortRefused, ErrProxyBlocked, ErrNetworkFile:
		if s.port.Delisted() {
			return ErrGatewaysGone
		}
	}
	return trouble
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

// troubleAfter is how long trouble must last to be reported. One gateway
// that is down is no trouble, if the next one tried answers.
const troubleAfter = 3 * time.Second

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
