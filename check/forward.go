package main

// The forward workload is two plain TCP programs, with `wick-connect` and `wick serve` between them. Both are
// in this one process, which is never killed. A connection may be cut at any time, but must then say so.

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	mrand "math/rand/v2"
	"net"
	"sync"
	"time"
)

// callers is how many connections each `wick-connect` has at once.
const callers = 4

// A request is the canary, a name, and bytes that follow from the name. The answer follows from it too.
const callHeader = len(canary) + 26 // the length of rand.Text

type forwardCmd struct {
	Name    string   `arg:""`
	Listen  string   `required:"" help:"Where 'wick serve' passes its streams."`
	Connect []string `required:"" help:"Where each 'wick-connect' listens."`
	Records string   `required:""`

	record *recorder
	calls  sync.Map // the names that the server has been given
}

func (c *forwardCmd) Run(ctx context.Context) (err error) {
	c.record, err = newRecorder(c.Records, process{Name: c.Name, End: serviceEnd, Work: forwardWork}, 0)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	var calling, serving sync.WaitGroup
	serving.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			serving.Go(func() { c.serve(conn) })
		}
	})
	for _, address := range c.Connect {
		for range callers {
			calling.Go(func() { c.keepCalling(ctx, address) })
		}
	}
	// Neither side has a deadline. One that is never told of a cut keeps the run from draining.
	calling.Wait()
	listener.Close()
	serving.Wait()
	err = c.record.answer(drained)
	<-ctx.Done()
	return err
}

// speech returns all that one side says in a call.
func speech(header []byte, from end) []byte {
	source := mrand.NewChaCha8(sha256.Sum256(fmt.Append(nil, header, from)))
	text := make([]byte, 1+mrand.New(source).IntN(4*bulkSize))
	source.Read(text)
	return text
}

// keepCalling goes on until a call that began after the drain has been answered.
func (c *forwardCmd) keepCalling(ctx context.Context, address string) {
	for sleep(ctx, mrand.N(time.Second)) {
		last := c.record.told(drainFile)
		if c.call(ctx, address) && last {
			return
		}
	}
}

func (c *forwardCmd) call(ctx context.Context, address string) (answered bool) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return false
	}
	defer conn.Close()
	header := []byte(canary + rand.Text())
	if speak(ctx, conn, append(header, speech(header, sourceEnd)...)) != nil {
		return false
	}
	answered = c.hear(conn, "the client", header, speech(header, serviceEnd))
	if answered {
		c.record.write(line{Kind: called})
	}
	return answered
}

func (c *forwardCmd) serve(conn net.Conn) {
	defer conn.Close()
	// Unless the whole answer is written, the client must see a reset. A plain close would be our own lie.
	tcp := conn.(*net.TCPConn)
	tcp.SetLinger(0)
	header := make([]byte, callHeader)
	n, err := io.ReadFull(conn, header)
	switch {
	case err == io.EOF || err == io.ErrUnexpectedEOF:
		c.tear("the server saw a clean end after %d bytes", n)
		return
	case err != nil:
		return
	case !bytes.HasPrefix(header, []byte(canary)):
		c.tear("the server was given a connection that begins in the middle of another")
		return
	}
	if _, again := c.calls.LoadOrStore(string(header), true); again {
		c.tear("the server was given %s twice", header)
	}
	if c.hear(conn, "the server", header, speech(header, sourceEnd)) && speak(context.Background(), conn, speech(header, serviceEnd)) == nil {
		tcp.SetLinger(-1)
	}
}

// speak writes slowly enough for faults to fall between the pieces, and then closes its half.
func speak(ctx context.Context, conn net.Conn, text []byte) error {
	for len(text) > 0 && sleep(ctx, mrand.N(500*time.Millisecond)) {
		n, err := conn.Write(text[:min(len(text), 1+mrand.IntN(bulkSize))])
		if err != nil {
			return err
		}
		text = text[n:]
	}
	return conn.(*net.TCPConn).CloseWrite()
}

// hear reads to the end, and reports whether all came.
func (c *forwardCmd) hear(conn net.Conn, who string, header, want []byte) bool {
	got, err := io.ReadAll(conn)
	switch {
	case !bytes.HasPrefix(want, got):
		c.tear("in %s, %s read bytes that were not written", header, who)
	case err == nil && len(got) < len(want):
		c.tear("in %s, %s saw a clean end after %d of %d bytes", header, who, len(got), len(want))
	}
	return err == nil && bytes.Equal(got, want)
}

func (c *forwardCmd) tear(format string, args ...any) {
	c.record.write(line{Kind: untrue, Text: fmt.Sprintf(format, args...)})
}
