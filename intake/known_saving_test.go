package intake_test

import (
	"io"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

// It would be as right to acknowledge only what has been read as to offer the rest again.
func TestARestartBehindAcceptDropsNoAcknowledgedByte(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "K3", "were acknowledged, and the service could read only") {
		return
	}
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	session := must.Get(s.Dial(s.Source()))(t)
	own := must.Get(session.OpenStream(testservice.Context(t), wick.Interactive))(t)
	must.Get(own.Write([]byte("an order")))(t)
	must.Succeed(t, own.CloseWrite())
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	read := must.Get(io.CopyN(io.Discard, served, 3))(t)
	var saved int64
	testnet.Eventually(t, "the acknowledgement", func() bool {
		saved = session.Status().Streams[0].Saved
		return saved >= read
	})
	s.Stop(0)
	s.Start()

	node := s.Nodes[0]
	rest := make(chan int64, 1)
	go func() {
		if again, err := node.Accept(); err == nil {
			n, _ := io.Copy(io.Discard, again)
			rest <- n
		}
	}()
	testnet.Eventually(t, "the rest, or a reset", func() bool {
		streams := session.Status().Streams
		return len(rest) > 0 || len(streams) == 0 || streams[0].Reset
	})
	if len(rest) > 0 {
		read += <-rest
	}
	if read < saved {
		t.Errorf("%d bytes were acknowledged, and the service could read only %d", saved, read)
	}
}

// The echo shows the relays and the source a later commit than the copy has.
func TestALoneNodeWhoseDiskWasPutBackBeginsANewEra(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "K6", "a confirmed entry is gone, and the era is the same") {
		return
	}
	c := newStockedCell(t, testnet.Options{Intakes: 1})
	c.stopAll()
	putBack := c.copyDisks()
	c.Start()
	must.Succeed(t, c.Nodes[0].Swap(testservice.Context(t), intake.Entry{Key: "order", Value: []byte("paid")}))
	must.Succeed(t, c.echo())
	era := c.Nodes[0].Era()
	c.stopAll()
	putBack()
	c.Start()
	entry := must.Get(c.Nodes[0].Get(testservice.Context(t), "order"))(t)
	if string(entry.Value) != "paid" && c.Nodes[0].Era() == era {
		t.Error("a confirmed entry is gone, and the era is the same")
	}
}
