package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"example.org/wick"
	"example.org/wick/intake"
)

func init() {
	command("serve", "Any program", "Run an intake node that passes each stream on to a TCP port.", &serveCmd{})
}

type serveCmd struct {
	Config string `arg:"" help:"The intake node's TOML file."`
	To     string `required:"" placeholder:"HOST:PORT" help:"The server to pass streams on to."`
}

func (c *serveCmd) Run(ctx context.Context) error {
	if _, _, err := net.SplitHostPort(c.To); err != nil {
		return errors.New("give --to a host and a port, such as 127.0.0.1:8080")
	}
	cfg, err := intake.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	node, err := intake.Listen(ctx, cfg)
	if err != nil {
		return err
	}
	fmt.Printf("Serving %s at %s\n", c.To, node.Address())
	for {
		conn, err := node.Accept()
		if err != nil {
			return node.Wait()
		}
		go c.serve(ctx, conn.(*wick.Stream))
	}
}

// servedKey notes that a stream has been given to the server. A TCP connection does not survive a
// crash or a takeover, and the rest of its bytes must not start a new one.
func servedKey(s *wick.Stream) string { return fmt.Sprint("served/", s.ID()) }

func (c *serveCmd) serve(ctx context.Context, stream *wick.Stream) {
	defer stream.Session().Update(ctx, func(tx *wick.Tx) error {
		tx.Delete(servedKey(stream))
		return nil
	})
	err := stream.Session().Update(ctx, func(tx *wick.Tx) error {
		if tx.Get(servedKey(stream)) != nil {
			return errors.New("a connection was cut by a restart")
		}
		tx.Put(servedKey(stream), []byte{})
		return nil
	})
	var server net.Conn
	if err == nil {
		server, err = new(net.Dialer).DialContext(ctx, "tcp", c.To)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "wick:", err)
		stream.Reset()
		return
	}
	splice(stream, server.(*net.TCPConn))
}

// splice copies both ways until both are done. A fault on one side resets the other, so that a
// cut is never taken for a clean end.
func splice(stream *wick.Stream, tcp *net.TCPConn) {
	type halfCloser interface {
		io.Writer
		CloseWrite() error
	}
	done := make(chan error, 2)
	pass := func(to halfCloser, from io.Reader) {
		_, err := io.Copy(to, from)
		if err == nil {
			err = to.CloseWrite()
		}
		done <- err
	}
	go pass(stream, tcp)
	go pass(tcp, stream)
	defer tcp.Close()
	defer stream.Close()
	for range cap(done) {
		if <-done != nil {
			tcp.SetLinger(0)
			stream.Reset()
			return
		}
	}
}
