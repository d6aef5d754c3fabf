// Package gateways fetches the directory as a source would, with no key. It is for an operator's
// commands, and never for a node.
package gateways

import (
	"cmp"
	"context"
	"crypto/rand"
	"sync"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/network/update"
)

// Fetch gives a follower the directory of each gateway that answers before ctx ends. It returns
// why one of those could not be used, if any. dial may be nil.
func Fetch(ctx context.Context, dial link.DialFunc, follower *directory.Follower) (refused error) {
	all := follower.Network().Gateways
	refusals := make([]error, len(all))
	var wg sync.WaitGroup
	for i, gateway := range all {
		wg.Go(func() { refusals[i] = fetchFrom(ctx, dial, follower, gateway) })
	}
	wg.Wait()
	return cmp.Or(refusals...)
}

func fetchFrom(ctx context.Context, dial link.DialFunc, follower *directory.Follower, gateway directory.Peer) (refused error) {
	conn, err := link.Endpoint{Dialer: dial}.Dial(ctx, gateway.Address, gateway.Identity)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.SetLimits(link.Limits{Frame: limits.Update, Backlog: mixnet.PacketFrameSize})
	var hello mixnet.Hello
	rand.Read(hello.Secret[:])
	conn.Send(mixnet.FrameHello, hello.Bytes())
	kind, body, err := conn.Receive()
	if err != nil || kind != mixnet.FrameDirectory {
		return nil
	}
	told, err := update.NewReader(follower.Network()).Read(body)
	if err == nil {
		_, err = follower.Hear(time.Now(), gateway.Identity, told)
	}
	return err
}
