package rig

import (
	"context"
	"net"

	"example.org/wick/internal/base/netio"
)

// ResumeOffline resumes a source whose network is down until the returned function is called.
func (s *Source) ResumeOffline() (connect func()) {
	online := make(chan struct{})
	s.Config.Wick.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		select {
		case <-online:
		case <-ctx.Done():
		}
		return netio.Dial(ctx, network, address)
	}
	s.Resume()
	return func() { close(online) }
}
