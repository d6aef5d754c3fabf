package mixnet

import (
	"example.org/wick/internal/network/limits"

	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/sphinx"
)

// ErrNoPath means that some tier has no working node.
var ErrNoPath = errors.New("no path: a layer of the network has no working node")

// Rand draws from the system's secure generator. It is safe for concurrent use.
var Rand = rand.New(secureSource{})

type secureSource struct{}

func (secureSource) Uint64() uint64 {
	var b [8]byte
	cryptorand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// MaxHold is the longest hold that a relay grants. It allows a second in any case, so that tiny means need no care.
func MaxHold(mean time.Duration) time.Duration {
	longest := max(limits.LongestHold*mean, time.Second)
	return min(longest, sphinx.MaxHold)
}

// DrawHold returns an exponential hold with the given mean.
func DrawHold(mean time.Duration) time.Duration {
	return min(time.Duration(Rand.ExpFloat64()*float64(mean)), MaxHold(mean))
}

// MaxDraws is how often a path is drawn before one is taken that the view would refuse. Only a path
// that must have some given relay can come to that.
const MaxDraws = 64

// DrawPath returns a path that begins in tier first, goes round the tiers, and ends at last. It is uniform
// among those whose relays the view allows together. Relays hold; a gateway on the way does not.
func DrawPath(v *directory.View, first int, last sphinx.Ref) (path sphinx.Path, err error) {
	for range MaxDraws {
		path, err = drawAnyPath(v, first, last)
		var relays [directory.Layers]sphinx.NodeID
		for i, hop := range path {
			if tier := (first + i) % (directory.GatewayTier + 1); tier < directory.Layers {
				relays[tier] = hop.Ref.Node
			}
		}
		if err != nil || v.Spreads(relays) {
			break
		}
	}
	return path, err
}

func drawAnyPath(v *directory.View, first int, last sphinx.Ref) (path sphinx.Path, err error) {
	for i := range len(path) - 1 {
		tier := (first + i) % (directory.GatewayTier + 1)
		nodes := v.Nodes(tier)
		if len(nodes) == 0 {
			return path, ErrNoPath
		}
		ref := nodes[Rand.IntN(len(nodes))]
		path[i] = sphinx.Hop{Ref: ref, Key: v.PublicKey(ref)}
		if tier != directory.GatewayTier {
			path[i].Hold = DrawHold(v.Hold())
		}
	}
	key := v.PublicKey(last)
	if key == nil {
		return path, ErrNoPath
	}
	path[len(path)-1] = sphinx.Hop{Ref: last, Key: key}
	return path, nil
}
