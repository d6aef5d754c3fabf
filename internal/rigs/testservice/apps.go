package testservice

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"

	"example.org/wick"
)

// Echo is a handler that sends back all that it receives.
func Echo(tx *wick.Tx) error {
	for _, st := range tx.Status().Streams {
		got := tx.Peek(st.ID)
		got = got[:min(len(got), st.Room)]
		if len(got) > 0 && tx.Status().State == wick.Open {
			_, err := tx.Write(st.ID, got)
			err = errors.Join(err, tx.Release(st.ID, len(got)))
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// pattern returns bytes in which nothing can be lost, repeated or moved without its showing.
func pattern(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

// Exchange returns a source's handler that sends total bytes to [Echo], at most ahead of them
// before their echo. It keeps its place only in records, and tells progress how many are back.
func Exchange(total, ahead int, progress func(int)) wick.Handler {
	text := pattern(total)
	return func(tx *wick.Tx) error {
		number := func(key string) int {
			n, _ := strconv.Atoi(string(tx.Get(key)))
			return n
		}
		if tx.Get("stream") == nil {
			id, err := tx.Open(wick.Interactive)
			if err != nil {
				return err
			}
			tx.Put("stream", fmt.Append(nil, id))
		}
		id := wick.StreamID(number("stream"))
		sent := number("sent")
		back := tx.Get("back")
		if got := tx.Peek(id); len(got) > 0 {
			back = append(bytes.Clone(back), got...)
			tx.Put("back", back)
			if err := tx.Release(id, len(got)); err != nil {
				return err
			}
		}
		tx.OnSaved(func() { progress(len(back)) })
		if end := min(total, len(back)+ahead); end > sent {
			tx.Put("sent", fmt.Append(nil, end))
			_, err := tx.Write(id, text[sent:end])
			return err
		}
		return nil
	}
}

// CheckExchange checks the records that [Exchange] has left.
func CheckExchange(records map[string][]byte, total int) error {
	if got := records["back"]; !bytes.Equal(got, pattern(total)) {
		return fmt.Errorf("%d bytes came back, and they are not the %d that were sent", len(got), total)
	}
	return nil
}
