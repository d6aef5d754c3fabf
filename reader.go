package wick

import "example.org/wick/internal/protocol/session"

// greeting returns a reader's handler. It says hello, as a source does, and then calls next, if there is one.
func greeting(next Handler) Handler {
	return func(tx *Tx) error {
		status := tx.Status()
		if len(status.Streams) == 0 && (status.State == Opening || status.State == Open) {
			stream, err := tx.Open(Interactive)
			if err == nil {
				_, err = tx.Write(stream, []byte(session.Greeting))
			}
			if err != nil {
				return err
			}
		}
		if next == nil {
			return nil
		}
		return next(tx)
	}
}
