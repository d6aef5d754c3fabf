package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
)

// readSize is the most that one Read takes, and so the most that a kill can keep out of the record.
const readSize = 1 << 10

// A span is the bytes of a stream from one offset up to another.
type span struct{ From, To int }

// A pump works one end of a stream through Read and Write. Such a program has no record of its place,
// so what each end says follows from the stream's name, and Wick's own counts say where to go on.
type pump struct {
	clerk
	stream *wick.Stream
	start  wick.StreamStatus
}

// newPump reports false if the stream has finished meanwhile.
func newPump(c clerk, s *wick.Stream) (pump, bool) {
	streams := s.Session().Status().Streams
	i := slices.IndexFunc(streams, func(status wick.StreamStatus) bool { return status.ID == s.ID() })
	if i < 0 {
		return pump{}, false
	}
	return pump{c, s, streams[i]}, true
}

// script returns all that one end says on the stream, and the most that it writes at once.
func (p pump) script(from end) (text []byte, piece int) {
	source := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, p.stream.Session().ID(), p.stream.ID(), from)))
	piece = 2 * readSize
	if p.start.Class == wick.Bulk {
		piece = bulkSize
	}
	text = make([]byte, 2*readSize+rand.New(source).IntN(4*piece))
	source.Read(text)
	copy(text, canary)
	return text, piece
}

func (p pump) note(l line) {
	l.Session = p.stream.Session().ID().String()
	l.Stream = p.stream.ID()
	p.write(l)
}

func (p pump) run(ctx context.Context) error {
	var both errgroup.Group
	both.Go(func() error { return p.say(ctx) })
	both.Go(func() error { return p.hear(p.stream) })
	return both.Wait()
}

// say writes the rest of this end's script, slowly enough for faults to fall between the pieces.
func (p pump) say(ctx context.Context) error {
	text, piece := p.script(p.end)
	for at := int(p.start.Written); at < len(text); {
		if !sleep(ctx, rand.N(500*time.Millisecond)) {
			return ctx.Err()
		}
		n, err := p.stream.Write(text[at:min(at+1+rand.IntN(piece), len(text))])
		if err != nil {
			return err
		}
		p.note(line{Kind: wrote, Span: span{at, at + n}})
		at += n
	}
	if !p.start.WriteClosed {
		if err := p.stream.CloseWrite(); err != nil {
			return err
		}
	}
	if err := p.stream.WaitSaved(ctx); err != nil {
		return err
	}
	p.note(line{Kind: acked, Span: span{0, len(text)}})
	return nil
}

// hear reads the rest of the other end's script.
func (p pump) hear(from io.Reader) error {
	text, _ := p.script(p.end.other())
	at := int(p.start.Released)
	b := make([]byte, readSize)
	p.note(line{Kind: read, Span: span{at, at}})
	for {
		n, err := from.Read(b)
		if at > len(text) || !bytes.HasPrefix(text[at:], b[:n]) || err == io.EOF && at+n < len(text) {
			p.note(line{Kind: torn, Text: fmt.Sprintf("at byte %d of %d, Read gave %d bytes and %v, which is not what was written", at, len(text), n, err)})
			_, err = io.Copy(io.Discard, p.stream)
			return err
		}
		if n > 0 {
			p.note(line{Kind: read, Span: span{at, at + n}})
		}
		at += n
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// acceptStreams is the whole of the plain service.
func (c *serviceCmd) acceptStreams(ctx context.Context, work workload) {
	serve := pump.run
	if work == fleetingWork {
		serve = pump.dawdle
	}
	for {
		conn, err := c.node.Accept()
		if err != nil {
			log.Print("accept: ", err)
			return
		}
		if p, ok := newPump(c.clerk, conn.(*wick.Stream)); ok {
			go func() {
				if err := serve(p, ctx); err != nil {
					log.Printf("%v: %v", conn.LocalAddr(), err)
				}
			}()
		}
	}
}

// plainSession opens or resumes a session, and works its streams two at a time. A third of the sources
// keep ending their sessions, and a third vanish the moment that WaitSaved lets them.
func (c *sourceCmd) plainSession(ctx context.Context, cfg wick.Config, i int) error {
	s, err := wick.Dial(ctx, c.plan.Address, cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	defer context.AfterFunc(ctx, func() { s.Close() })() // or a Read would keep the program from stopping
	for s.Status().State < wick.Ended {
		switch leaving := rand.IntN(3) == 0; {
		case len(s.Status().Streams) > 0 && s.Status().State == wick.Open:
			err = c.finishStreams(ctx, s)
		case c.clerk.told(drainFile), s.Status().State == wick.Ending, leaving && i%3 == 2:
			err = c.end(ctx, s)
		case leaving && i%3 == 1:
			err = c.lastWords(ctx, s)
			if err == nil {
				s.Close()
				return erase(cfg.Dir, wick.Erase)
			}
		default:
			_, err = s.OpenStream(ctx, wick.Interactive)
			if err == nil && !steady(i) && rand.IntN(4) == 0 {
				_, err = s.OpenStream(ctx, wick.Bulk)
			}
		}
		if err != nil && !errors.Is(err, wick.ErrFailed) {
			return err
		}
	}
	status := s.Status()
	c.clerk.write(line{Kind: final, Session: s.ID().String(), Ledger: &ledger{State: status.State, Reason: status.Reason}})
	s.Close()
	return erase(cfg.Dir, wick.Erase)
}

func (c *sourceCmd) finishStreams(ctx context.Context, s *wick.Session) error {
	var all errgroup.Group
	for _, status := range s.Status().Streams {
		if stream, err := s.Stream(status.ID); err == nil {
			all.Go(func() error { return pump{c.clerk, stream, status}.run(ctx) })
		}
	}
	err := all.Wait()
	sleep(ctx, rand.N(c.Pace)) // a stream is forgotten a moment after its last byte
	// A stream with nothing left to do gives no error, even if the disk has failed.
	return cmp.Or(err, s.Err())
}

// lastWords says one more thing, and listens for no answer.
func (c *sourceCmd) lastWords(ctx context.Context, s *wick.Session) error {
	stream, err := s.OpenStream(ctx, wick.Interactive)
	if err != nil {
		return err
	}
	return pump{clerk: c.clerk, stream: stream}.say(ctx)
}
