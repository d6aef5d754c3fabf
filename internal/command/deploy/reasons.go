package deploy

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/certfile"
	"example.org/wick/internal/command/limits"
	"example.org/wick/internal/network/directory"
)

func (s *survey) judgeAuthority(now time.Time, seat int, authority directory.Peer) (state, reason string) {
	if err := s.answers[authority]; err != nil {
		return "down", explainSilence(err)
	}
	if s.follower.View() == nil {
		return "unknown", "it answers, but there is no directory"
	}
	if o := s.follower.Standing(now, seat); o == nil || now.Sub(time.UnixMicro(o.Signed)) > limits.SilentAfter {
		return "silent", "it answers, but the gateways have no word from it: check that the nodes can reach it, and read its log"
	}
	return "working", ""
}

func (s *survey) judgeNode(now time.Time, n directory.Node) (state, reason string) {
	v := s.follower.View()
	silence := s.answers[n.Peer()]
	if v == nil && silence != nil && !errors.Is(silence, errMute) {
		return "down", explainSilence(silence)
	}
	if v == nil {
		return "unknown", "it listens, but there is no directory"
	}

	e := v.Entry(n.ID)
	lacking := s.authoritiesLacking(n)
	switch {
	case s.roster != nil && !slices.Contains(s.roster, n) && e.Status != directory.Working:
		return "removed", "it is not in the roster.toml here, but an authority listed it when the gateways last heard"
	case e.Node != n:
		return "unlisted", "it is not on the roster of " + lacking + ": give every authority the same roster.toml"
	case e.Status == directory.Working:
		return s.judgeWorking(now, v, n)
	case errors.Is(silence, errMute):
		return "absent", explainSilence(silence)
	case silence != nil:
		return "down", explainSilence(silence)
	case e.Status == directory.Probation || e.Strikes > 0 && n.Tier != directory.IntakeTier:
		return "probation", fmt.Sprintf("it dropped probes or kept restarting (strikes: %d), and returns once it passes them: check that it can reach the next layer", e.Strikes)
	}
	if n.Tier == directory.IntakeTier {
		return "absent", "it answers, but most authorities do not hear from it: check that it can reach them, and see `wick cluster status`, since it keeps silent while it is cut off from its cell"
	}
	return "absent", "it answers, but most authorities do not hear from it: check that it can reach them, and read its log"
}

// judgeWorking finds what may be wrong with a node that the authorities list.
func (s *survey) judgeWorking(now time.Time, v *directory.View, n directory.Node) (state, reason string) {
	if err := v.Refusal(n.ID); err != nil {
		return "refused", err.Error()
	}
	if address, offered := s.follower.Network().Web[n.Identity]; offered {
		if err := s.answers[directory.Peer{Address: address, Identity: n.Identity}]; err != nil {
			return "no web", fmt.Sprintf("browsers cannot use %s: %v: check its certificate, and its firewall", address, err)
		}
	}
	var notes []string
	switch err := s.answers[n.Peer()]; {
	case errors.Is(err, context.DeadlineExceeded): // its firewall may admit the other nodes alone
		notes = append(notes, "the authorities list it, but "+explainSilence(err))
	case err != nil:
		return "down", "the authorities still list it, but " + explainSilence(err)
	}
	if v.Entry(n.ID).Report.Unreached() {
		return "cut off", "most relays of the last layer cannot reach it, or it cannot reach the first: check its firewall and those links, and see `wick cluster status`"
	}
	if lacking := s.authoritiesLacking(n); lacking != "" {
		notes = append(notes, "when the gateways last heard, it was not on the roster of "+lacking)
	}
	if admission := v.Entry(n.ID).Report.Admission; admission != directory.Open {
		notes = append(notes, fmt.Sprintf("its cell is %v", admission))
	}
	if c := v.Certificate(n.ID); c != nil && c.Until.Sub(now) < intake.RenewWithin {
		notes = append(notes, "its certificate ends on "+c.Until.UTC().Format(time.DateOnly)+": renew it with the root")
	}
	if c, shown := s.certificates.Load(n.Identity); shown {
		if advice := certfile.Advice(c.([]*x509.Certificate), now); advice != "" {
			notes = append(notes, "its certificate for the web "+advice)
		}
	}
	return "working", strings.Join(notes, "; ")
}

// authoritiesLacking names those that have signed a roster without n.
func (s *survey) authoritiesLacking(n directory.Node) string {
	var addresses []string
	for seat, o := range s.follower.Held().Opinions {
		if o != nil && !slices.ContainsFunc(o.Entries, func(e directory.Entry) bool { return e.Node == n }) {
			addresses = append(addresses, s.follower.Network().Authorities[seat].Address)
		}
	}
	return strings.Join(addresses, ", ")
}
