package intake

import (
	"context"

	"example.org/wick/internal/service/peer"
)

// Tap has the node serve a method under another name too, and gives keep a way to deliver each such request again.
func (n *Node) Tap(alias, method string, keep func(deliver func())) {
	peer.Method[[]byte, []byte](alias).Serve(&n.methods, func(ctx context.Context, request []byte) ([]byte, error) {
		keep(func() { n.methods.Send(context.WithoutCancel(ctx), method, request) })
		return n.methods.Send(ctx, method, request)
	})
}

// Hedge has the node serve a method under another name too, as a cell does that shows no sign of life: once
// a request is under way, which tried waits for, a second copy follows. The first answer counts.
func (n *Node) Hedge(alias, method string, tried func(ended <-chan struct{})) {
	peer.Method[[]byte, []byte](alias).Serve(&n.methods, func(ctx context.Context, request []byte) ([]byte, error) {
		type outcome struct {
			answer []byte
			err    error
		}
		outcomes := make(chan outcome, 2)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		send := func() {
			answer, err := n.methods.Send(ctx, method, request)
			outcomes <- outcome{answer, err}
			cancel()
		}
		go send()
		tried(ctx.Done())
		go send()
		first := <-outcomes
		return first.answer, first.err
	})
}

// HoldUp is Tap, but delivers nothing by itself: the caller waits until it gives up.
func (n *Node) HoldUp(alias, method string, keep func(deliver func())) {
	peer.Method[[]byte, []byte](alias).Serve(&n.methods, func(ctx context.Context, request []byte) ([]byte, error) {
		keep(func() { n.methods.Send(context.WithoutCancel(ctx), method, request) })
		<-ctx.Done()
		return nil, ctx.Err()
	})
}
