package directory

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/network/link"
)

// The frames on a link to an authority.
const (
	KindHeartbeat  link.Kind = 1 + iota // a node's has its Report, if any; an authority's has the time
	KindDescriptor                      // a node's own; or from the authority, those that its next update rests on
	KindUpdate                          // the authority's opinion; or from a gateway, the last that it published
	KindCharter                         // an intake node's copy of its service's
)

const (
	// HeartbeatEvery lets a node miss three heartbeats and still leave the view
	// within three seconds of a pause.
	HeartbeatEvery = 500 * time.Millisecond
	// KeepaliveEvery is how often an authority shows that a link is alive.
	// A node soon gives up on a link, since TCP is slow to notice a healed cut.
	KeepaliveEvery = 2 * time.Second

	// redialAfter is short because a restarted authority waits for its nodes.
	redialAfter = 400 * time.Millisecond
	// maxUpdateRate is twice what an authority needs, and bounds the work that
	// a lying one can cause.
	maxUpdateRate = 20
)

// A Subscription is a lasting link to whichever authority has one seat.
type Subscription struct {
	Network   func() *Network // with the latest replacements
	Authority int
	Endpoint  link.Endpoint
	Log       *slog.Logger
	Clock     *Clock // is told the authority's time

	Opened func(*link.Conn) // is given each new link, to send on
	Heard  func(*Book)      // is given each verified opinion
	Failed func()           // if set, is told of each attempt that makes no link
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
		select {
		case <-time.After(redialAfter/2 + rand.N(redialAfter/2)):
		case <-ctx.Done():
		}
	}
}

func (s Subscription) peer() Peer { return s.Network().Authorities[s.Authority] }

func (s Subscription) follow(ctx context.Context, conn *link.Conn, peer Peer, warned *bool) error {
	network := s.Network().founding()
	last := make([]*opinion, len(network.Authorities))
	descriptors := make(map[link.Key]*Descriptor)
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
			said, err := parseHeartbeat(body)
			if err != nil {
				return err
			}
			s.Clock.Hear(time.Now(), s.Authority, said)
		case KindDescriptor:
			d, err := ParseDescriptor(body)
			if err != nil {
				return err
			}
			descriptors[d.Identity] = d
			if len(descriptors) > 2*maxNodes {
				return errors.New("directory: too many descriptors")
			}
		case KindUpdate:
			if err := limit.Wait(ctx); err != nil {
				return err
			}
			news, err := decodeUpdate(network, body, last)
			if err != nil {
				return err
			}
			if len(news.opinions) != 1 || news.opinions[0].signer != peer.Identity {
				return errMalformed
			}
			network = news.network
			book := &Book{news.opinions[0], make(map[link.Key]*Descriptor), network.Replacements}
			for _, e := range book.opinion.entries {
				if d := descriptors[e.Identity]; d != nil && e.Status.Listed() {
					book.descriptors[e.Identity] = d
				}
			}
			last[s.Authority] = book.opinion
			descriptors = maps.Clone(book.descriptors)
			s.Heard(book)
		}
	}
}
