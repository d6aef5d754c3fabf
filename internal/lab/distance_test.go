package lab

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/rigs/must"
)

func TestDistanceDelaysBothWaysAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oneWay = 40 * time.Millisecond
		socket, other := net.Pipe()
		c := distant(socket, oneWay)
		began := time.Now()
		for _, word := range []string{"one", "two"} {
			must.Get(io.WriteString(c, word))(t)
		}
		heard := make([]byte, 6)
		must.Get(io.ReadFull(other, heard))(t)
		must.Get(other.Write(heard))(t)
		other.Close()
		echo := must.Get(io.ReadAll(c))(t)
		if string(echo) != "onetwo" || time.Since(began) != 2*oneWay {
			t.Errorf("got %q after %v", echo, time.Since(began))
		}
		c.Close()
		time.Sleep(2 * oneWay) // for the close to cross
	})
}
