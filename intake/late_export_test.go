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
