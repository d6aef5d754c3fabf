// Package ping tries a network from end to end, for an operator. A ping goes through three relays
// to a gateway, which answers on a reply block through three more.
package ping

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"example.org/wick/internal/client/port"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

const (
	// connectPatience is long enough to try every gateway of a small network.
	connectPatience = 30 * time.Second
	// maxCount is the most that are sent at once.
	maxCount = 255
)

// ErrLost means that none came back.
var ErrLost = errors.New("no ping came back")

// A Pinger is a source's attachment to a network, which sends only pings.
type Pinger struct {
	client *port.Client
	pongs  chan pong
}

type pong struct {
	label   sphinx.Label
	payload []byte
}

// Connect returns once a gateway has given a view with a path. One that has just started may lack a layer.
func Connect(ctx context.Context, cfg port.ClientConfig) (*Pinger, error) {
	p := &Pinger{pongs: make(chan pong, maxCount)}
	cfg.OnReply = func(label sphinx.Label, payload []byte) {
		select {
		case p.pongs <- pong{label, bytes.Clone(payload)}:
		default:
		}
	}
	p.client = port.NewClient(cfg)
	for began := time.Now(); !hasPath(p.client); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil || time.Since(began) > connectPatience {
			defer p.Close()
			return nil, errors.Join(errors.New("no gateway answered with a working network"), p.client.Trouble())
		}
	}
	return p, nil
}

// Close hangs up.
func (p *Pinger) Close() { p.client.Close() }

// Send sends so many pings, and calls back for each that returns, until that reports false or the rest must be lost.
func (p *Pinger) Send(ctx context.Context, count uint8, back func() (more bool)) error {
	pending := make(map[sphinx.Label]*sphinx.Seed)
	for range count {
		if err := ping(p.client, pending); err != nil {
			return err
		}
	}
	// Six holds add up to more than twenty means once in 14,000 round trips.
	ctx, cancel := context.WithTimeout(ctx, 20*p.client.View().Hold()+2*time.Second)
	defer cancel()
	for more := true; more && len(pending) > 0 && ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case got := <-p.pongs:
			if seed := pending[got.label]; seed != nil && opens(seed, got.payload) {
				delete(pending, got.label)
				more = back()
			}
		}
	}
	if len(pending) == int(count) {
		return ErrLost
	}
	return nil
}

func opens(seed *sphinx.Seed, payload []byte) bool {
	_, err := sphinx.Open(seed, payload)
	return err == nil
}

func hasPath(client *port.Client) bool {
	boxes := client.Mailboxes()
	if len(boxes) == 0 {
		return false
	}
	_, err := mixnet.DrawPath(client.View(), 0, boxes[0].Gateway)
	return err == nil
}

// ping sends one, and notes what will open its answer.
func ping(client *port.Client, pending map[sphinx.Label]*sphinx.Seed) error {
	boxes := client.Mailboxes()
	if len(boxes) == 0 {
		return port.ErrOffline
	}
	box := boxes[mixnet.Rand.IntN(len(boxes))]
	path, err := mixnet.DrawPath(client.View(), 0, box.Gateway)
	if err != nil {
		return err
	}
	var label sphinx.Label
	var seed sphinx.Seed
	rand.Read(label[:])
	rand.Read(seed[:])
	block, err := sphinx.NewBlock(path, &seed, box.Name, label)
	if err != nil {
		return err
	}
	pending[label] = &seed
	return client.Ping(&block, nil)
}
