package agent

// A cell that is cut off from its archives goes on confirming writes while it hears most authorities, and they then hear it.
// So a restore asks them. It shows no key: its machine may be off the roster, or have the key of the very node that still runs.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/wick/internal/base/sockets"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
)

// InquiryLasts bounds an inquiry's link, at both ends.
const InquiryLasts = 5 * time.Second

// Inquiry returns the body of a [KindInquiry] about a cell. The answer has the same body if a node of that cell with a spool
// has just been heard, and otherwise none.
func Inquiry(service [32]byte, cell uint8) []byte { return append(service[:], cell) }

// CheckSilent fails unless the authorities show that a cell cannot have a majority of them. One that refuses connections is not running.
func CheckSilent(ctx context.Context, dial link.DialFunc, n *directory.Network, service [32]byte, cell uint8) error {
	ctx, cancel := context.WithTimeout(ctx, InquiryLasts)
	defer cancel()
	heard := make([]bool, len(n.Authorities))
	failures := make([]error, len(n.Authorities))
	var wg sync.WaitGroup
	for seat, peer := range n.Authorities {
		wg.Go(func() { heard[seat], failures[seat] = inquire(ctx, dial, peer, Inquiry(service, cell)) })
	}
	wg.Wait()
	var unanswered []string
	for seat, peer := range n.Authorities {
		if heard[seat] {
			return fmt.Errorf("the authority at %s hears it, so it may only be cut off from the archives", peer.Address)
		}
		if failures[seat] != nil && !errors.Is(failures[seat], sockets.ErrRefused) {
			unanswered = append(unanswered, peer.Address)
		}
	}
	if len(unanswered) >= n.Majority() {
		return fmt.Errorf("or it may be, since the authorities at %v do not say whether they hear it", unanswered)
	}
	return nil
}

func inquire(ctx context.Context, dial link.DialFunc, authority directory.Peer, question []byte) (heard bool, err error) {
	conn, err := link.Endpoint{Dialer: dial}.Dial(ctx, authority.Address, authority.Identity)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.Send(KindInquiry, question); err != nil {
		return false, err
	}
	kind, answer, err := conn.Receive()
	if err != nil || kind != KindInquiry {
		return false, cmp.Or(err, update.ErrMalformed)
	}
	return len(answer) > 0, nil
}
