package wick

import (
	"context"
	"crypto/ed25519"
	"iter"
	"time"

	"example.org/wick/internal/client/port"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
)

// WatchCard follows a service's [Card] through gateways, and opens no session. Of cfg it reads only the Network, the way to it, and
// OnTrouble. It yields each change, and each new epoch, until ctx ends. It yields nothing until a view has the service's charter.
func WatchCard(ctx context.Context, address Address, cfg Config) (iter.Seq[Card], error) {
	network, err := cfg.Network.checked()
	if err == nil {
		err = cfg.chooseRoute(network)
	}
	if err != nil {
		return nil, err
	}
	return func(yield func(Card) bool) {
		moved := make(chan struct{}, 1)
		wake := func() {
			select {
			case moved <- struct{}{}:
			default:
			}
		}
		client := port.NewClient(port.ClientConfig{
			Network: network, Service: address, Dial: cfg.DialContext, Proxied: cfg.proxied, Web: cfg.Web,
			OnView: func(*directory.View) { wake() }, OnTrouble: wake,
		})
		defer client.Close()
		known := savedCharters(func(string) []byte { return nil }, address)
		var told error
		var seen *directory.View
		for {
			select {
			case <-moved:
			case <-time.After(time.Second):
			case <-ctx.Done():
				return
			}
			if trouble := watchersTrouble(client); trouble != told && cfg.OnTrouble != nil {
				told = trouble
				cfg.OnTrouble(trouble)
			}
			view := client.View()
			if view == seen {
				continue
			}
			seen = view
			was := known
			known = known.with(view)
			if known != was && !yield(known.Card().Clone()) {
				return
			}
		}
	}, nil
}

func watchersTrouble(client *port.Client) error {
	if client.Linked() && client.Current(time.Now()) {
		return nil
	}
	return diagnoseLink(client.Trouble())
}

// SignDelegated has a service's delegate sign up to [MaxCard] bytes, for an intake node to publish as [api.Card.Delegated].
// The serial must be greater than any that the key has signed before, and than zero.
func SignDelegated(key ed25519.PrivateKey, serial uint64, text []byte) []byte {
	c := charter.Charter{Serial: serial, CardSerial: serial, Card: text}
	return []byte(c.SignedBy(key).Signed)
}
