package agent

// A restore asks the authorities about the cell that it would replace: see hearing.go.
// It shows no key: its machine may be off the roster, or have the key of the very node that still runs.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
)

const (
	// InquiryLasts bounds an inquiry's link, at both ends.
	InquiryLasts = 5 * time.Second
	// IdleAfter is how long an authority keeps the link of a node that sends nothing.
	IdleAfter = 30 * time.Second
	// quietPatience is how long the authorities may take to fall quiet about a cell that has lost its power.
	quietPatience = IdleAfter + QuietFor + InquiryLasts
	// askAgainAfter is two heartbeats.
	askAgainAfter = time.Second
)

// ErrUnanswered means that too few authorities have answered to prove that a cell has stopped. None says that it runs.
var ErrUnanswered = errors.New("too few authorities say whether they hear it")

// Inquiry returns the body of a [KindInquiry] about a cell. The authority sends that body back if it has a link with the cell,
// and otherwise an empty one. A second frame then has its [Answer].
func Inquiry(service [32]byte, cell uint8) []byte { return append(service[:], cell) }

// Marshal returns the body of that second frame.
func (a Answer) Marshal() []byte {
	return wire.AppendUints(nil, uint64(a.Quiet.Milliseconds()), uint64(max(a.LastBeat.UnixMilli(), 0)))
}

func parseAnswer(body []byte) (a Answer, _ error) {
	r := wire.NewReader(body)
	a.Quiet = time.Duration(r.Uint()) * time.Millisecond
	if at := int64(r.Uint()); at != 0 {
		a.LastBeat = time.UnixMilli(at)
	}
	return a, r.Err()
}

// An Inquirer asks the authorities about one cell.
type Inquirer struct {
	Dial    link.DialFunc
	Network *directory.Network
	Service [32]byte
	Cell    uint8
	Waiting func() // if set, is called once, when AwaitQuiet has to wait

	answers [limits.Authorities]Answer // the latest of each, by seat
	quietAt time.Time                  // when no authority was last found to hear the cell
}

// AwaitQuiet returns nil once enough authorities prove that the cell has not been hearing a majority of them.
// It fails if any still hears the cell, or has done since an earlier call, and otherwise with [ErrUnanswered].
func (q *Inquirer) AwaitQuiet(ctx context.Context) error {
	for began := time.Now(); ; when.Sleep(ctx, askAgainAfter) {
		asked := time.Now()
		verdicts := q.ask(ctx, asked)
		running := slices.Index(verdicts, runs)
		lingering := slices.Index(verdicts, mayListen)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case running >= 0:
			return q.heardBy(running)
		case lingering < 0:
			q.quietAt = asked
			return q.checkEnough(verdicts)
		case time.Since(began) > quietPatience:
			return q.heardBy(lingering)
		case q.Waiting != nil && asked.Sub(began) >= askAgainAfter:
			q.Waiting()
			q.Waiting = nil
		}
	}
}

// RanOn is that of the answers so far: see [RanOn].
func (q *Inquirer) RanOn(end time.Time) time.Time {
	return RanOn(q.answers[:], q.Network.Majority(), end)
}

// EndedAt is that of the answers so far: see [EndedAt].
func (q *Inquirer) EndedAt(end time.Time) bool {
	return EndedAt(q.answers[:], q.Network.Majority(), end)
}

// A verdict is what one answer shows of the cell.
type verdict int

const (
	unanswered verdict = iota
	quiet
	mayListen // but may also have just died
	runs
)

// ask gives a verdict for each seat. The answers come at different times, and prove a break only if all cover the same instant.
func (q *Inquirer) ask(ctx context.Context, asked time.Time) []verdict {
	ctx, cancel := context.WithTimeout(ctx, InquiryLasts)
	defer cancel()
	verdicts := make([]verdict, len(q.Network.Authorities))
	var wg sync.WaitGroup
	for seat, peer := range q.Network.Authorities {
		wg.Go(func() {
			a, err := q.askOne(ctx, peer)
			if err != nil {
				return
			}
			before := q.answers[seat].LastBeat
			q.answers[seat] = a
			switch {
			case !before.IsZero() && a.LastBeat.After(before), !q.quietAt.IsZero() && a.Quiet < time.Since(q.quietAt):
				verdicts[seat] = runs
			case a.Quiet < QuietFor+time.Since(asked):
				verdicts[seat] = mayListen
			default:
				verdicts[seat] = quiet
			}
		})
	}
	wg.Wait()
	return verdicts
}

func (q *Inquirer) checkEnough(verdicts []verdict) error {
	var missing []string
	for seat, v := range verdicts {
		if v == unanswered {
			missing = append(missing, q.Network.Authorities[seat].Address)
		}
	}
	if needed := Witnesses(len(verdicts)); len(verdicts)-len(missing) < needed {
		return fmt.Errorf("%w: it takes %d, and those at %v are out of reach, or of an earlier release", ErrUnanswered, needed, missing)
	}
	return nil
}

func (q *Inquirer) heardBy(seat int) error {
	return fmt.Errorf("the authority at %s hears it, so it may only be cut off from the archives", q.Network.Authorities[seat].Address)
}

func (q *Inquirer) askOne(ctx context.Context, authority directory.Peer) (Answer, error) {
	conn, err := link.Endpoint{Dialer: q.Dial}.Dial(ctx, authority.Address, authority.Identity)
	if err != nil {
		return Answer{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.Send(KindInquiry, Inquiry(q.Service, q.Cell)); err != nil {
		return Answer{}, err
	}
	kind, linked, err := conn.Receive()
	if err != nil || kind != KindInquiry {
		return Answer{}, cmp.Or(err, update.ErrMalformed)
	}
	isLinked := len(linked) > 0
	kind, body, err := conn.Receive()
	switch {
	case err == nil && kind == KindInquiry:
		return parseAnswer(body)
	case isLinked: // that much is enough to refuse
		return Answer{}, nil
	}
	return Answer{}, cmp.Or(err, update.ErrMalformed)
}
