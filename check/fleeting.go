package main

// Behind Accept, with no ResumeStreams, a crash cuts the streams that were being read. Saved is then not yet safe,
// and the source's word is End: nil means that the service has read every byte.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"example.org/wick"
)

// crashesInMidRead takes nodes down while they read. It leaves the sources alone, so each has one stream and one End.
var crashesInMidRead = trial{name: "crashes in mid-read", run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	w.expect(failed)
	w.expect(readWhole)
	for round := range 9 {
		b := blow{at: time.Duration(6000+dice.IntN(6000)) * time.Millisecond, lasts: time.Duration(dice.IntN(6000)) * time.Millisecond}
		b.faultKind = draw(dice, []faultKind{{name: "kill", do: kill}, {name: "stop", do: stop}, {name: "power cut", do: powerCut}, {name: "pause", do: pause}})
		b.targets = w.find("intake")
		if round%3 > 0 {
			b.targets = []*machine{draw(dice, b.targets)}
		}
		w.strike(ctx, b)
		if err := w.mark.await(ctx); err != nil {
			return err
		}
	}
	return nil
}}

// fleetingSession says one thing, and ends the session at once. Half close their stream, and so cannot hear of a reset.
func (c *sourceCmd) fleetingSession(ctx context.Context, cfg wick.Config, i int) error {
	s, err := wick.Dial(ctx, c.plan.Address, cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	stream, err := s.OpenStream(ctx, wick.Interactive)
	if err == nil && (pump{clerk: c.clerk, stream: stream}).say(ctx) == nil && i%2 == 0 {
		stream.Close()
	}
	if err := c.end(ctx, s); err != nil && !errors.Is(err, wick.ErrFailed) {
		return err
	}
	status := s.Status()
	c.clerk.write(line{Kind: final, Session: s.ID().String(), Ledger: &ledger{State: status.State, Reason: status.Reason}})
	s.Close()
	return erase(cfg.Dir, wick.Erase)
}

// dawdle reads a stream more slowly than it comes, so that saved bytes are waiting whenever a node goes down.
func (p pump) dawdle(context.Context) error {
	defer p.stream.Close()
	if p.start.Released > 0 {
		p.note(line{Kind: torn, Text: fmt.Sprintf("Accept gave a stream of which %d bytes had been read", p.start.Released)})
	}
	return p.hear(slowReader{p.stream})
}

type slowReader struct{ io.Reader }

func (r slowReader) Read(b []byte) (int, error) {
	time.Sleep(rand.N(2 * time.Second))
	return r.Reader.Read(b)
}
