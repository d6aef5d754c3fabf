// Tips sends each of its texts as a new source, for a test that needs a full inbox. The sources' program
// would spend seconds on each codename.
//
//	tips [-until=REPLY] NETWORK ADDRESS FOLDER TEXT...
//
// With -until, the sources of those texts come back instead, and each waits for that reply. It then prints the replies of each, as JSON.
package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

var until = flag.String("until", "", "the last reply to wait for")

func main() {
	flag.Parse()
	texts := flag.Args()[3:]
	replies := make([][]string, len(texts))
	var sources errgroup.Group
	sources.SetLimit(16)
	for i, text := range texts {
		sources.Go(func() (err error) {
			if *until == "" {
				return send(context.Background(), text)
			}
			replies[i], err = receive(context.Background(), text)
			return err
		})
	}
	if err := sources.Wait(); err != nil {
		log.Fatal(err)
	}
	json.NewEncoder(os.Stdout).Encode(replies)
}

// open returns the conversation of a text's source, whose folder and secret follow from the text.
func open(ctx context.Context, text string) (*lanternpost.Conversation, error) {
	network, err := wick.LoadNetwork(flag.Arg(0))
	if err != nil {
		return nil, err
	}
	address, err := wick.ParseAddress(flag.Arg(1))
	if err != nil {
		return nil, err
	}
	secret := sha256.Sum256([]byte(text))
	dir := filepath.Join(flag.Arg(2), fmt.Sprintf("%x", secret))
	return lanternpost.Open(ctx, address, lanternpost.Config{Secret: secret, Wick: wick.Config{Network: network, Proxy: wick.NoProxy, Dir: dir, Pacing: wick.Fast}})
}

func receive(ctx context.Context, text string) ([]string, error) {
	c, err := open(ctx, text)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	for {
		entries, err := c.History(ctx)
		var replies []string
		for _, e := range entries {
			if e.Kind == lanternpost.FromEditor {
				replies = append(replies, string(e.Text))
			}
		}
		if err != nil || slices.Contains(replies, *until) {
			return replies, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func send(ctx context.Context, text string) error {
	c, err := open(ctx, text)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	if _, err := c.Send(ctx, "", []byte(text)); err != nil {
		return err
	}
	return c.WaitSent(ctx)
}
