// Package poller reads and writes a node's links from one goroutine, on a clock.
//
// It promises never to block, to serve nodes before strangers, and to share what time is left
// among the strangers' addresses. What they are sent leaves as a tick starts. The bytes that it moves are encrypted.
package poller

import "example.org/wick/internal/network/link"

// A Receiver is told by a Poller what happens on one link: Opened, then any
// number of frames, then Closed.
type Receiver interface {
	Opened(*link.Conn)
	// Receive may not keep body. An error closes the link.
	Receive(kind link.Kind, body []byte) error
	Closed(why error)
}
