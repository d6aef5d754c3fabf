package agent

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
)

// The frames on a link to an authority.
const (
	KindHeartbeat  link.Kind = 1 + iota // a node's has its Report, if any; an authority's has the time
	KindDescriptor                      // a node's own; or from the authority, those that its next update rests on
	KindUpdate                          // the authority's opinion, and for a gateway the others' too; or from a node, the last that it holds
	KindCharter                         // an intake node's copy of its service's, or of its delegate's
	KindInquiry                         // the only kind on a link with no key: see [Inquiry]
	KindAnnouncing                      // the node has no spool open, and what it hears on this link counts for no [Hearing]
)

const (
	// KeepaliveEvery is how often an authority shows that a link is alive.
	// A node soon gives up on a link, since TCP is slow to notice a healed cut.
	KeepaliveEvery = 2 * time.Second

	// maxUpdateRate is twice what an authority needs, and bounds the work that
	// a lying one can cause.
	maxUpdateRate = 20
)

// A Subscription is a lasting link to whichever authority has one seat.
type Subscription struct {
	Network   func() *directory.Network // with the latest replacements
	Authority int
	Endpoint  link.Endpoint
	Log       *slog.Logger
	Clock     *Clock // is told the authority's time

	Opened func(*link.Conn)     // is given each new link, to send on
	Heard  func(*Book)          // is given each verified opinion
	Beat   func(said time.Time) // if set, is told of each heartbeat
	Failed func()               // if set, is told of each attempt that makes no link
}

// Run keeps the link up until ctx ends.
func (s Subscription) Run(ctx context.Context) {
	for warned := false; ctx.Err() == nil; {
		peer := s.peer()
		conn, err := s.Endpoint.Dial(ctx, peer.Address, peer.Identity)
		if err == nil {
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			s.Opened(conn)
			err = s.follow(ctx, conn, peer, &warned)
			s.Clock.lose(s.Authority)
			stop()
			conn.Close()
		} else if s.Failed != nil {
			s.Failed()
		}
		if s.peer() != peer {
			warned = false
			continue // to its successor
		}
		if !warned && ctx.Err() == nil {
			s.Log.Warn("no link to an authority; will keep trying", "address", peer.Address, "error", err)
			warned = true
		}
		awaitRedial(ctx)
	}
}

func (s Subscription) peer() directory.Peer { return s.Network().Authorities[s.Authority] }

func (s Subscription) follow(ctx context.Context, conn *link.Conn, peer directory.Peer, warned *bool) error {
	updates := update.NewReader(s.Network())
	descriptors := make(map[link.Key]*directory.Descriptor)
	limit := rate.NewLimiter(maxUpdateRate, maxUpdateRate)
	for {
		conn.SetReadDeadline(time.Now().Add(readingLasts))
		kind, body, err := conn.Receive()
		if err != nil {
			return err
		}
		if s.peer() != peer {
			return nil
		}
		*warned = false
		switch kind {
		case KindHeartbeat:
			if len(body) != 8 {
				return update.ErrMalformed
			}
			said := time.UnixMicro(int64(binary.BigEndian.Uint64(body)))
			s.Clock.Hear(time.Now(), s.Authority, said)
			if s.Beat != nil {
				s.Beat(said)
			}
		case KindDescriptor:
			d, err := update.ParseDescriptor(body)
			if err != nil {
				return err
			}
			descriptors[d.Identity] = d
			if len(descriptors) > 2*limits.Nodes {
				return errors.New("directory: too many descriptors")
			}
		case KindUpdate:
			if err := limit.Wait(ctx); err != nil {
				return err
			}
			b, err := updates.Read(body)
			o := b.Opinions[s.Authority]
			if o == nil || !o.Seated(s.Network()) {
				return cmp.Or(err, update.ErrMalformed)
			}
			book := &Book{o, make(map[link.Key]*directory.Descriptor), b.Replacements, b.Opinions}
			book.Passed[s.Authority] = nil
			for _, e := range o.Entries {
				if d := descriptors[e.Identity]; d != nil && e.Status.Listed() {
					book.Descriptors[e.Identity] = d
				}
			}
			descriptors = maps.Clone(book.Descriptors)
			s.Heard(book)
		}
	}
}
