package rig

import (
	"context"
	"net"
)

// ResumeOffline resumes a source whose network is down until the returned function is called.
func (s *Source) ResumeOffline() (connect func()) {
	online := make(chan struct{})
	s.Config.Wick.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		select {
		case <-online:
		case <-ctx.Done():
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	s.Resume()
	return func() { close(online) }
}
