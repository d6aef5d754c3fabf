// Tips sends each of its texts as a new source, for a test that needs a full inbox. The sources' program
// would spend seconds on each codename.
//
//	tips NETWORK ADDRESS FOLDER TEXT...
package main

import (
	"context"
	"crypto/rand"
	"log"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

func main() {
	var sources errgroup.Group
	sources.SetLimit(16)
	for _, text := range os.Args[4:] {
		sources.Go(func() error { return send(context.Background(), text) })
	}
	if err := sources.Wait(); err != nil {
		log.Fatal(err)
	}
}

func send(ctx context.Context, text string) error {
	network, err := wick.LoadNetwork(os.Args[1])
	if err != nil {
		return err
	}
	address, err := wick.ParseAddress(os.Args[2])
	if err != nil {
		return err
	}
	cfg := lanternpost.Config{Wick: wick.Config{Network: network, Proxy: wick.NoProxy, Dir: filepath.Join(os.Args[3], rand.Text()), Pacing: wick.Fast}}
	rand.Read(cfg.Secret[:])
	c, err := lanternpost.Open(ctx, address, cfg)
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
