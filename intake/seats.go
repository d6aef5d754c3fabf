package intake

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/directory"
	"example.org/wick/internal/store"
)

// seatsEvery spaces a node's turns at the ledger, so that five nodes seldom collide. It is small
// beside an opening's round trip.
const seatsEvery = 40 * time.Millisecond

// seats keeps the whole cluster to its limit of sessions, exactly. A seat is one session's place under that
// limit.
//
// One entry in the store, the ledger, has a count for each shard. An owner raises its count before it saves a
// new session, and lowers it after it has saved a session's end, so the ledger is never too low. A crash in
// between leaves it too high, until the next owner counts the shard's sessions.
type seats struct {
	store *store.Store
	taken func(seats int) // is told the ledger's total
	limit int
	wake  chan struct{}

	mu       sync.Mutex
	short    shortage             // as the last turn left it
	waiting  map[*shard][]opening // an entry with no requests asks for a recount
	watchers []chan struct{}      // see nextTurn
}

// A ledger has each shard's count as four bytes, and then one byte for the operator's order (admission.go).
type ledger [orderAt + 1]byte

const orderAt = 4 * store.Shards

func (l *ledger) order() directory.Admission { return directory.Admission(l[orderAt]) }

func (l *ledger) setOrder(order directory.Admission) { l[orderAt] = byte(order) }

func (l *ledger) set(shard, count int) { binary.BigEndian.PutUint32(l[4*shard:], uint32(count)) }

func (l *ledger) total() (sum int) {
	for count := range slices.Chunk(l[:orderAt], 4) {
		sum += int(binary.BigEndian.Uint32(count))
	}
	return sum
}

// read tells of the seats that are taken, for a node that has just started and has had no turn yet.
func (s *seats) read(ctx context.Context) error {
	entry, err := s.store.Get(ctx, seatsKey)
	if err != nil {
		return err
	}
	var l ledger
	copy(l[:], entry.Value)
	s.taken(l.total())
	return nil
}

// ask has the shard's count brought up to date, and each request admitted or refused. Either answer is given
// only after the fence has shown that this node owns the shard. If it does not, the requests are dropped, and
// the sources' next hellos reach the new owner.
func (s *seats) ask(sh *shard, requests ...opening) {
	s.mu.Lock()
	s.waiting[sh] = append(s.waiting[sh], requests...)
	s.mu.Unlock()
	signal(s.wake)
}

// nextTurn returns a channel that is closed once a turn that has yet to begin has gone well.
func (s *seats) nextTurn() <-chan struct{} {
	done := make(chan struct{})
	s.mu.Lock()
	s.watchers = append(s.watchers, done)
	s.mu.Unlock()
	signal(s.wake)
	return done
}

func (s *seats) run(ctx context.Context) {
	var watchers []chan struct{}
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		turn := s.waiting
		s.waiting = map[*shard][]opening{}
		watchers = append(watchers, s.watchers...)
		s.watchers = nil
		s.mu.Unlock()

		if err := s.settle(ctx, turn); err != nil {
			for sh, requests := range turn {
				s.ask(sh, requests...)
			}
			if len(watchers) > 0 {
				signal(s.wake)
			}
		} else {
			for _, done := range watchers {
				close(done)
			}
			watchers = nil
		}
		time.Sleep(rand.N(2 * seatsEvery))
	}
}

// settle answers one turn's requests with at most one write.
func (s *seats) settle(ctx context.Context, turn map[*shard][]opening) error {
	// The fence is checked between the read and the swap. So if a shard has a new owner by the
	// time of the swap, and that owner has touched the ledger, the swap fails.
	entry, err := s.store.Get(ctx, seatsKey)
	if err != nil {
		return err
	}
	fenced := make(chan error, len(turn))
	maps.DeleteFunc(turn, func(sh *shard, _ []opening) bool { return sh.lost() })
	for sh := range turn {
		sh.Commit(nil, func(err error) { fenced <- err })
	}
	for range turn {
		err = errors.Join(err, <-fenced)
	}
	if err != nil {
		return err
	}

	// Count these shards afresh, and deal out the seats that are then free.
	var before ledger
	copy(before[:], entry.Value)
	after := before
	seated := map[*shard]int{}
	granted := map[*shard]int{}
	for sh := range turn {
		seated[sh] = sh.count()
		after.set(sh.Index, seated[sh])
	}
	free := max(0, s.limit-after.total())
	if before.order() == directory.Retired {
		free = 0
	}
	offered := free
	// Those who have paid to displace a session come first, or a newcomer would take its seat.
	for sh, requests := range turn {
		granted[sh] = min(sortDisplacersFirst(requests), free)
		free -= granted[sh]
	}
	for sh, requests := range turn {
		more := min(len(requests)-granted[sh], free)
		granted[sh] += more
		free -= more
		after.set(sh.Index, seated[sh]+granted[sh])
	}
	// A grant is written even if it changes no count, to stop a former owner's swap.
	if after != before || free < offered {
		if err := s.store.Swap(ctx, store.Change{Key: seatsKey, Value: after[:]}, entry.Revision); err != nil {
			return err
		}
	}
	s.taken(after.total())
	s.announce(turn, granted)
	return nil
}

// sortDisplacersFirst keeps the order otherwise, and returns how many there are.
func sortDisplacersFirst(requests []opening) (displacers int) {
	for i, o := range requests {
		if o.mayDisplace() {
			copy(requests[displacers+1:i+1], requests[displacers:i])
			requests[displacers] = o
			displacers++
		}
	}
	return displacers
}

// announce tells each request whether it has a seat, and notes how many are still waiting.
func (s *seats) announce(turn map[*shard][]opening, granted map[*shard]int) {
	var short shortage
	now := time.Now()
	for sh, requests := range turn {
		for i, o := range requests {
			if i >= granted[sh] && o.waits(now) {
				short.count(now, o)
			}
			sh.decide(o, i < granted[sh])
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.short = short
}

func (s *seats) shortage() shortage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.short
}

// signal wakes whoever waits on c, which has room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
