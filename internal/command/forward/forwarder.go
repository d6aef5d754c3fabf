// Package forward carries TCP connections over streams: from the clients of wick-connect, and to the servers of `wick serve`.
package forward

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/command/limits"
	"example.org/wick/internal/protocol/driver"
)

// firstDownload is what a fast session agrees to before any byte has come, since its clients announce no sizes. It is a stream's window.
const firstDownload = 12 << 20

// A Forwarder gives each connection a stream.
type Forwarder struct {
	session  *api.Session
	class    api.Class
	port     uint16        // for the connections that name none
	overtime time.Duration // for an end that lacks only the service's word
	warned   bool          // see warnOfLoss
	doorOpen bool          // connections could still be made after the last was taken
	queued   atomic.Int64  // connections that wait for a stream
	carried  atomic.Int64  // and those that have had their turn, until they are over both ways
	cut      atomic.Int64  // by either side, or for want of a stream. Their programs may have left, and never have known.

	carriers sync.WaitGroup // each lasts until it is known whether its connection was cut
}

// NewForwarder returns one whose streams are of a class, and go to a port unless a connection names its own.
func NewForwarder(session *api.Session, class api.Class, port uint16) *Forwarder {
	session.AllowDownload(firstDownload)
	return &Forwarder{session: session, class: class, port: port, overtime: limits.LastWord}
}

// Session returns the one that carries the connections.
func (f *Forwarder) Session() *api.Session { return f.session }

// Expect counts a connection at once. It must then be given to CarryExpected.
func (f *Forwarder) Expect() {
	f.queued.Add(1)
	f.carriers.Add(1)
}

// CarryExpected sends a proxy's reply, and carries the connection only if its client takes that. A client that has
// left was never connected, so its end is no clean one. It returns once it is known whether the connection was cut.
func (f *Forwarder) CarryExpected(tcp *net.TCPConn, reply []byte, port uint16) {
	defer f.carriers.Done()
	client := &socket{tcp: tcp}
	_, err := (&way{to: client}).deliver(reply)
	if err == nil && !client.gone() {
		f.carryTo(tcp, port)
		return
	}
	if said, err := client.Read(make([]byte, 1)); said > 0 || err != io.EOF {
		f.noteCut("its client left before it was connected")
	}
	tcp.Close()
	f.queued.Add(-1)
}

// Accept carries the connections that come to a listener from [Listen]. Once stop has returned, each that was made before it was called is counted.
func (f *Forwarder) Accept(ln *net.TCPListener) (stop func()) {
	var accepting sync.WaitGroup
	accepting.Go(func() { f.accept(ln) })
	return func() {
		defer ln.Close()
		ln.SetDeadline(time.Unix(1, 0))
		accepting.Wait()
		err := f.drain(ln, shutDoor)
		if err != nil {
			f.noteCut(fmt.Sprint("it could not be taken, if any was waiting: ", err))
		}
	}
}

// drain takes the connections that wait in the kernel, whose clients may have said all and left. They come
// in order, so one of its own marks the last from before the interrupt. Others may follow that until the door is shut.
func (f *Forwarder) drain(ln *net.TCPListener, shutDoor func(*net.TCPListener) bool) error {
	mark, err := net.DialTimeout("tcp", ln.Addr().String(), limits.Goodbye)
	if err != nil {
		return err
	}
	defer mark.Close()
	ln.SetDeadline(time.Now().Add(limits.Goodbye))
	shut := shutDoor(ln)
	f.doorOpen = !shut
	for marked := false; !marked || shut && mayHaveMore(ln); {
		conn, err := ln.Accept()
		if err != nil {
			return err
		}
		if conn.RemoteAddr().String() == mark.LocalAddr().String() {
			marked = true
			conn.Close()
		} else {
			f.take(conn)
		}
	}
	return nil
}

func (f *Forwarder) accept(ln net.Listener) { AcceptEach(ln, f.take) }

// AcceptEach returns once the listener is closed, or its deadline has passed.
func AcceptEach(ln net.Listener, take func(net.Conn)) {
	for {
		conn, err := ln.Accept()
		if errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		if err != nil { // such as a shortage of descriptors
			fmt.Fprintln(os.Stderr, "Still trying, but", err)
			time.Sleep(time.Second)
			continue
		}
		take(conn)
	}
}

func (f *Forwarder) take(conn net.Conn) {
	f.queued.Add(1)
	f.carriers.Go(func() { f.carry(conn.(*net.TCPConn)) })
}

func (f *Forwarder) carry(tcp tcpConn) { f.carryTo(tcp, f.port) }

func (f *Forwarder) carryTo(tcp tcpConn, port uint16) {
	ctx, cancel := context.WithTimeout(context.Background(), limits.LongestQueue)
	defer cancel()
	(*driver.Session)(f.session).WatchForLoss() // see warnOfLoss
	stream, err := f.session.OpenPort(ctx, f.class, port)
	f.carried.Add(1)
	f.queued.Add(-1)
	finishing := false
	if err == nil {
		finishing, err = splice(context.Background(), stream, tcp, limits.Parting)
	}
	tcp.Close()
	f.carried.Add(-1)
	if err == nil && finishing {
		err = awaitFinish(context.Background(), stream)
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		f.noteCut("as many others are open as the service allows: close some")
	case errors.Is(err, api.ErrReset):
		f.noteCut("the service reset it: its server may have done so, or be down, or it may have none on that port")
	case err != nil && f.session.Err() == nil: // its stream has been reset, with whatever the service had yet to read
		f.noteCut(fmt.Sprint("it failed: ", err))
	}
}

func (f *Forwarder) noteCut(why string) {
	f.cut.Add(1)
	fmt.Fprintln(os.Stderr, "A connection is cut, since", why)
}

// Watch returns once the session is over, or ctx is.
func (f *Forwarder) Watch(ctx context.Context) {
	for changed := f.session.Changed(); f.session.Err() == nil; changed = f.session.Changed() {
		f.warnOfLoss()
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// warnOfLoss says, once, that the end will fail. The connection whose bytes were dropped may be over, and not known to be cut.
func (f *Forwarder) warnOfLoss() {
	var status driver.Status
	(*driver.Session)(f.session).Try(func(tx *driver.Tx) error {
		status = tx.Status()
		return nil
	})
	if status.Unsaid && !status.Exposed && !f.warned {
		f.warned = true
		fmt.Fprintln(os.Stderr, "The service has dropped some of what was sent, perhaps by connections that had ended. New ones still work.")
	}
}

// End returns nil only if every connection has said all that it had to, the service has read that, and each has its whole answer.
func (f *Forwarder) End(patience time.Duration) error {
	fmt.Println("Ending the session...")
	err := f.awaitDelivery(patience)
	if err == nil {
		err = f.awaitAnswers(patience)
	}
	ended := f.endWithin(patience)
	if err == nil && f.cut.Load() == 0 && f.session.Err() == nil {
		fmt.Println("Still waiting for the service to say that it has read everything; interrupt again to give up.")
		ended = f.endWithin(f.overtime)
	}
	if errors.Is(ended, api.ErrFailed) {
		return ended
	}
	// Once the service has read all, it does not matter whether it hears of the end.
	if err == nil && !errors.Is(f.session.Err(), api.ErrEnded) {
		err = errors.New("the service has not said that it has read all that was sent, so some of that may never arrive")
	}
	if err == nil {
		f.carriers.Wait() // the session has ended, so none waits for the network
	}
	if cut := f.cut.Load(); cut > 0 {
		return fmt.Errorf("%d connections were cut, and what they sent may not all have arrived", cut)
	}
	if err == nil && f.doorOpen {
		return errors.New("all that was sent before the interrupt has arrived, but on this system it is unknown whether a program connected just after it, and was reset")
	}
	return err
}

func (f *Forwarder) endWithin(patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return f.session.End(ctx)
}

// sending reports whether a connection is open, or has bytes on their way. The wait for the service to read them is End's.
func (f *Forwarder) sending() (sending bool) {
	(*driver.Session)(f.session).Try(func(tx *driver.Tx) error {
		for _, id := range tx.Streams() {
			s, _ := tx.Stream(id)
			sending = sending || !s.Reset && !s.Refused && (!s.Closed || tx.Stored(id) < s.Written)
		}
		return nil
	})
	return sending
}

func (f *Forwarder) awaitDelivery(patience time.Duration) error {
	late := time.After(patience)
	for {
		changed := f.session.Changed()
		if f.queued.Load() == 0 && !f.sending() {
			return f.session.Err()
		}
		select {
		case <-changed:
		case <-late:
			return errors.New("interrupted while connections were open, or their bytes on the way: those are cut, and may not all have arrived")
		}
	}
}

// awaitAnswers waits for the connections whose clients have said all, and may still be listening.
func (f *Forwarder) awaitAnswers(patience time.Duration) error {
	for late := time.Now().Add(patience); f.carried.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(late) {
			return errors.New("interrupted before the service had finished answering: those connections are cut")
		}
	}
	return nil
}
