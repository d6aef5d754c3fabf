package replica

import (
	"context"
	"errors"

	"example.org/wick/internal/service/health"
	"example.org/wick/internal/service/peer"
)

const verdictMethod peer.Method[peer.None, health.Verdict] = "wick.verdict/1"

// Duties is what a node does with its copy. All but Shards and Paused is its verdict, in the form that earlier releases give and read.
type Duties struct {
	Shards    int
	Withdrawn string // why it has given up its shards, if it has
	Unreached bool   // what sources send to it does not arrive
	Unfit     string // any other trouble
	// Paused says what the operator has still to do before this node serves. It is no fault, and the node may be restarted.
	Paused string `json:",omitempty"`
}

// Describe has the node tell an operator what describe returns.
func (s *Replica) Describe(describe func() (shards int, verdict health.Verdict)) {
	verdictMethod.Serve(s.cfg.Methods, func(context.Context, peer.None) (health.Verdict, error) {
		_, verdict := describe()
		return verdict, nil
	})
	s.duties.Store(new(func() Duties {
		d := dutiesOf(describe())
		d.Paused, _ = s.paused.Load().(string)
		return d
	}))
}

// SetPaused sets [Duties.Paused].
func (s *Replica) SetPaused(why string) { s.paused.Store(why) }

func dutiesOf(shards int, verdict health.Verdict) Duties {
	d := Duties{Shards: shards}
	for _, t := range verdict {
		switch {
		case t.Withdrawn && d.Withdrawn == "":
			d.Withdrawn = t.Why
		case t.Kind == health.Unreached:
			d.Unreached = true
		case d.Unfit == "":
			d.Unfit = t.Why
		}
	}
	return d
}

// verdictOf asks a node that serves for its verdict, and reports whether it answered.
func (a *Admin) verdictOf(ctx context.Context, r report) (verdict health.Verdict, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	verdict, err := verdictMethod.Ask(ctx, a.peers.Apart(r.Address), peer.None{})
	if !errors.Is(err, &peer.Error{Code: peer.NoMethod}) {
		return verdict, err == nil
	}
	// It runs an earlier release.
	if r.Withdrawn != "" {
		verdict = append(verdict, health.Trouble{Kind: health.Service, Why: r.Withdrawn, Withdrawn: true})
	}
	if r.Unfit != "" {
		verdict = append(verdict, health.Trouble{Kind: health.NoPath, Why: r.Unfit})
	}
	if r.Unreached {
		verdict = append(verdict, health.Trouble{Kind: health.Unreached, Why: "the last layer cannot reach it"})
	}
	return verdict, true
}
