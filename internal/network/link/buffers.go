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

// borrow returns an empty buffer for size bytes that are to be written to peer. A stranger's link is lent
// a large one only if it needs nearly that much, as for a directory. Otherwise each such write would
// grow a new one, which the pool would then keep and lend to nobody.
func borrow(peer Key, size int) *[]byte {
	stranger := peer == Key{}
	if stranger && size <= smallBuffer {
		return borrowSmall()
	}
	b, ok := largeBuffers.Get().(*[]byte)
	if !ok || stranger && cap(*b) > 4*size {
		return borrowSmall()
	}
	return b
}

func release(b *[]byte) {
	*b = (*b)[:0]
	if cap(*b) > smallBuffer {
		largeBuffers.Put(b)
	} else {
		smallBuffers.Put(b)
	}
}
