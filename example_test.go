package wick_test

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"slices"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func Example() {
	ctx := context.Background()
	address, cfg, stop := echoService() // or ParseAddress, and a Config with LoadNetwork's answer
	defer stop()

	session, err := wick.Dial(ctx, address, cfg)
	if err != nil {
		log.Fatal(err)
	}
	defer session.Close()
	stream, err := session.OpenStream(ctx, wick.Interactive)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Fprintln(stream, "hello")
	stream.CloseWrite()
	io.Copy(os.Stdout, stream)
	// Output: hello
}

// This sends one greeting in all, however often the program is killed and started again.
func ExampleSession_Update() {
	var session *wick.Session // from Dial
	err := session.Update(context.Background(), func(tx *wick.Tx) error {
		if tx.Get("greeted") != nil {
			return nil
		}
		id, err := tx.Open(wick.Interactive)
		if err != nil {
			return err
		}
		tx.Put("greeted", []byte("yes"))
		_, err = tx.Write(id, []byte("hello\n"))
		return err
	})
	if err != nil {
		log.Fatal(err)
	}
}

// echoService runs a whole mix network in this process, with a service that echoes every stream.
func echoService() (wick.Address, wick.Config, func()) {
	var host exampleHost
	s := testservice.Start(&host, testnet.Options{}, intake.Config{})
	go echo(s.Nodes[0])
	return s.Address, s.Source(), func() {
		for _, fn := range slices.Backward(host) {
			fn()
		}
	}
}

// exampleHost stands in for the testing.T that an example lacks. It holds the clean-ups.
type exampleHost []func()

func (h *exampleHost) Cleanup(fn func()) { *h = append(*h, fn) }
func (*exampleHost) Fatal(args ...any)   { log.Panic(args...) }
func (*exampleHost) Error(args ...any)   { log.Panic(args...) }
func (*exampleHost) Helper()             {}

func (h *exampleHost) TempDir() string {
	dir, err := os.MkdirTemp("", "wick-example-")
	if err != nil {
		log.Panic(err)
	}
	h.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}
