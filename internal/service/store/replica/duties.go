package replica

import (
	"context"
	"errors"

	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/peer"
)

const verdictMethod peer.Method[peer.None, health.Verdict] = "wick.verdict/1"

// Describe has the node tell an operator how many shards it has, and how well it is.
func (s *Replica) Describe(shards func() int, verdict func() health.Verdict) {
	verdictMethod.Serve(s.cfg.Methods, func(context.Context, peer.None) (health.Verdict, error) { return verdict(), nil })
	s.shards.Store(&shards)
}

// verdictOf asks a node that serves for its verdict, and reports whether it answered. One that has yet to be described has none.
func (a *Admin) verdictOf(ctx context.Context, address string) (verdict health.Verdict, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	verdict, err := verdictMethod.Ask(ctx, a.peers.Apart(address), peer.None{})
	return verdict, err == nil || errors.Is(err, &peer.Error{Code: peer.NoMethod})
}
