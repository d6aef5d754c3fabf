package replica

import (
	"context"
	"errors"
	"time"

	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/peer"
)

const verdictMethod peer.Method[peer.None, health.Verdict] = "wick.verdict/1"

// SilenceMethod is for the node's service to serve. It says how long ago the node last heard the mix network.
const SilenceMethod peer.Method[peer.None, time.Duration] = "wick.silence/1"

// Describe has the node tell an operator how many shards it has, and how well it is.
func (s *Replica) Describe(shards func() int, verdict func() health.Verdict) {
	verdictMethod.Serve(s.cfg.Methods, func(context.Context, peer.None) (health.Verdict, error) { return verdict(), nil })
	s.shards.Store(&shards)
}

// verdictOf asks a node that serves for its verdict, and reports whether it answered.
func (a *Admin) verdictOf(ctx context.Context, address string) (verdict health.Verdict, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	verdict, err := verdictMethod.Ask(ctx, a.peers.Apart(address), peer.None{})
	if errors.Is(err, &peer.Error{Code: peer.NoMethod}) { // it has yet to be described
		return health.Verdict{{Kind: health.Starting, Why: "it has yet to check its spool against the archives: see its log"}}, true
	}
	return verdict, err == nil
}

// silenceOf returns nil if the node does not say.
func (a *Admin) silenceOf(ctx context.Context, address string) *time.Duration {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	silence, err := SilenceMethod.Ask(ctx, a.peers.Apart(address), peer.None{})
	if err != nil {
		return nil
	}
	return &silence
}
