package forward

// This file bounds what a client's uploads keep in memory. A stream would take a whole window at once, and a session has 256 streams.

import (
	"time"

	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/limits"
	streams "example.org/wick/internal/protocol/stream"
)

// Write has a stream that is over its share take one byte for every two that leave. It must not stand still until
// it is within its share: Linux drops the rest of a client that has closed, once nothing is read for some minutes.
func (s streamSide) Write(p []byte) (int, error) {
	held, over := s.overShare()
	shrunk := held - min(held, 2*uint64(len(p)))
	for pause := firstLook; over && held > shrunk; pause = min(2*pause, rarestLook) {
		time.Sleep(pause)
		held, over = s.overShare()
	}
	return s.Stream.Write(p)
}

// overShare divides one window among the streams that hold much. Each may hold a little whatever the others do, so one that
// is not read stops no other. It is false once a write would fail, and at the service, whose node has a budget of its own.
func (s streamSide) overShare() (held uint64, over bool) {
	const little = 64 << 10
	id := streams.ID(s.ID())
	(*driver.Session)(s.Session()).Try(func(tx *driver.Tx) error {
		own, _ := tx.Stream(id)
		held = own.Written - own.Acked
		if held < little || !tx.Local(id) || driver.Writable(own) != nil || tx.Err() != nil {
			return nil
		}
		var sharers uint64
		for _, other := range tx.Streams() {
			if status, _ := tx.Stream(other); !status.Reset && status.Written-status.Acked >= little {
				sharers++
			}
		}
		over = held*sharers > limits.BulkWindow
		return nil
	})
	return held, over
}
