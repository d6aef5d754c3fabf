package link

import "sync"

// smallBuffer holds a few packets.
const smallBuffer = 16 << 10

// Links borrow their buffers, so that an idle one holds none. A stranger can keep what it has borrowed,
// by stopping in mid-frame, so it is never lent one that has grown to a busy neighbour's backlog.
var smallBuffers, largeBuffers sync.Pool

func borrowSmall() *[]byte {
	if b, ok := smallBuffers.Get().(*[]byte); ok {
		return b
	}
	return new([]byte)
}

// borrow returns an empty buffer for the link to peer.
func borrow(peer Key) *[]byte {
	if peer != (Key{}) {
		if b, ok := largeBuffers.Get().(*[]byte); ok {
			return b
		}
	}
	return borrowSmall()
}

func release(b *[]byte) {
	*b = (*b)[:0]
	if cap(*b) > smallBuffer {
		largeBuffers.Put(b)
	} else {
		smallBuffers.Put(b)
	}
}
