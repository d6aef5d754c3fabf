package testservice

import (
	"example.org/wick"
	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/testnet"
)

// Stored returns how many bytes of an unfinished stream its source knows to be on the service's disk, read or not, and how many it has written.
func Stored(session *wick.Session, id wick.StreamID) (stored, written uint64) {
	(*driver.Session)(session).Try(func(tx *driver.Tx) error {
		status, _ := tx.Stream(stream.ID(id))
		stored = tx.Stored(stream.ID(id))
		written = status.Written
		return nil
	})
	return stored, written
}

// AwaitStored is [wick.Stream.WaitSaved] for a service behind Accept that is not reading.
func AwaitStored(t testnet.T, own *wick.Stream) {
	testnet.Eventually(t, "the bytes to be on the service's disk", func() bool {
		stored, written := Stored(own.Session(), own.ID())
		return written > 0 && stored == written
	})
}
