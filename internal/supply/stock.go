package supply

import (
	"cmp"
	"slices"
	"time"

	"example.org/wick/internal/wire"
	"example.org/wick/sphinx"
)

const (
	// MinCapacity leaves blocks for one reply after those that confirm a supply. With fewer, supplies
	// and their confirmations would chase each other for ever.
	MinCapacity = 2 * answerCost
	// MaxCapacity bounds what an intake may advertise.
	MaxCapacity = 4096
	// reserveSize is how many of a stock's blocks are saved. They are enough for the next owner to
	// reply at once, and that reply's snapshot brings the rest; see journal/stock-reserve.md.
	reserveSize = 16
	// gatewayDoubt is what a block is worth once any gateway has been lost since it was made. The
	// source never says whether the gateway was its own.
	gatewayDoubt = 0.75
	// shortBelow is the share of a full stock under which a probe is taken. Above it, a quiet
	// session costs the intake no write.
	shortBelow = 0.7
	// crossing is how many mean holds a block must have left to live: its three seldom take more.
	crossing = 10
	// maxBehind is how far a number may fall behind the newest supply before the stock gives up on
	// it, held or awaited. The source cannot issue more than maxSpan past a block that may be held.
	// At the source's budget this is at least a minute.
	maxBehind = 4096
)

// A held block is one in stock.
type held struct {
	block  sphinx.Block
	number Number
	expiry int64   // Unix seconds
	view   Network // the last in which its relays were known to be working
	worth  float32 // its chance of arriving, over that of a fresh block

	doubted  bool // a gateway was lost before view
	reserved bool // it is in the saved reserve
}

// A Stock is the blocks that the intake holds for one life of one source.
type Stock struct {
	capacity int
	blocks   []held // by number
	closed   Set
	spent    uint32
	reviewed Network // what worth was last worked out for
}

// NewStock returns an empty stock.
func NewStock(capacity int) *Stock { return &Stock{capacity: capacity} }

// Len returns the number of blocks held.
func (s *Stock) Len() int { return len(s.blocks) }

// Full returns the number of blocks at which a source stops supplying. It can be below the capacity.
func (s *Stock) Full() int { return min(s.capacity, maxTarget) }

// Short reports whether the stock needs a supply that was sent as a probe.
func (s *Stock) Short() bool {
	worth := 0.0
	for i := range s.blocks {
		worth += float64(s.blocks[i].worth)
	}
	return worth < shortBelow*float64(s.Full())
}

// discard drops the blocks that match, and returns their numbers.
func (s *Stock) discard(match func(*held) bool) (numbers []Number) {
	kept := 0
	for i := range s.blocks {
		if b := &s.blocks[i]; match(b) {
			numbers = append(numbers, b.number)
		} else if kept++; kept <= i {
			s.blocks[kept-1] = *b
		}
	}
	clear(s.blocks[kept:])
	s.blocks = s.blocks[:kept]
	return numbers
}

// Clear discards everything, for a source that has restarted and numbers its blocks anew.
func (s *Stock) Clear() []Number {
	s.closed = nil
	return s.discard(func(*held) bool { return true })
}

// Review discards the blocks that are known to be dead, and works out what the others are worth.
// The intake sees only a block's first hop, but it sees the same view as the source, so it knows
// what share of the rest has gone. Blocks expire by the network's time, never by one machine's.
func (s *Stock) Review(networkTime time.Time, net Network) (discarded []Number) {
	inTime := networkTime.Add(crossing * net.Hold()).Unix()
	changed := net != s.reviewed
	discarded = s.discard(func(b *held) bool { return b.expiry < inTime || changed && !net.Accepts(b.block.FirstHop()) })
	if changed {
		s.appraise(net, false)
	}
	return discarded
}

// appraise sets each block's worth. If vetted, the source has just named all that are dead in net.
func (s *Stock) appraise(net Network, vetted bool) {
	var view Network
	var relays float64
	var gatewayLost bool
	for i := range s.blocks {
		b := &s.blocks[i]
		if b.view == nil {
			b.view = net
		}
		if b.view != view {
			view = b.view
			relays = surviving(view, net, 1) * surviving(view, net, 2)
			gatewayLost = surviving(view, net, gateways) < 1
		}
		b.doubted = b.doubted || gatewayLost
		if b.worth = float32(relays); vetted {
			b.view, b.worth = net, 1
		}
		if b.doubted {
			b.worth *= gatewayDoubt
		}
	}
	s.reviewed = net
}

// Doubted reports whether a gateway has been lost since the newest block was made.
func (s *Stock) Doubted() bool {
	return !slices.ContainsFunc(s.blocks, func(b held) bool { return !b.doubted })
}

// Overflows reports whether taking supply would push blocks out.
func (s *Stock) Overflows(supply *Supply) bool {
	after := len(supply.Blocks)
	for i := range s.blocks {
		if !supply.Dead.Has(s.blocks[i].number) {
			after++
		}
	}
	return after > s.capacity && !s.closed.Has(supply.First)
}

// Revoke discards the blocks that a supply names as dead.
func (s *Stock) Revoke(supply *Supply, net Network) (discarded []Number) {
	discarded = s.discard(func(b *held) bool { return supply.Dead.Has(b.number) })
	if supply.Digest == net.Digest() {
		s.appraise(net, true)
	}
	return discarded
}

// Take stocks a supply's blocks, but for any that it has seen before. The discarded blocks make
// way for them, and so go first.
func (s *Stock) Take(supply *Supply, net Network) (discarded, stocked []Number) {
	if supply.First > maxBehind {
		s.closed.add(0, supply.First-maxBehind)
		discarded = s.discard(func(b *held) bool { return b.number < supply.First-maxBehind })
	}
	var fresh []held
	for i := range supply.Blocks {
		b, n := &supply.Blocks[i], supply.First+Number(i)
		if !s.closed.Has(n) && len(fresh) < s.capacity && net.Accepts(b.FirstHop()) {
			fresh = append(fresh, held{block: *b, number: n, expiry: supply.Expiry.Unix(), view: net, worth: 1})
			stocked = append(stocked, n)
		}
	}
	s.closed.add(supply.First, supply.First+Number(len(supply.Blocks)))
	s.closed.coarsen(maxClosedRuns)

	for len(s.blocks)+len(fresh) > s.capacity {
		discarded = append(discarded, s.remove(s.oldest(func(a, b float32) bool { return a < b })).number)
	}
	if size := len(s.blocks) + len(fresh); size > cap(s.blocks) { // append would overshoot the capacity
		s.blocks = append(make([]held, 0, min(max(2*size, 64), s.capacity)), s.blocks...)
	}
	s.blocks = append(s.blocks, fresh...)
	slices.SortFunc(s.blocks, func(a, b held) int { return cmp.Compare(a.number, b.number) })
	return discarded, stocked
}

// oldest returns the place of the oldest block among those whose worth no other's beats.
func (s *Stock) oldest(beats func(a, b float32) bool) int {
	at := 0
	for i := range s.blocks {
		if beats(s.blocks[i].worth, s.blocks[at].worth) {
			at = i
		}
	}
	return at
}

func (s *Stock) remove(at int) held {
	b := s.blocks[at]
	s.blocks = slices.Delete(s.blocks, at, at+1)
	return b
}

// A Pick is a block that has left the stock for good, whether or not its reply is ever sent.
type Pick struct {
	Number Number
	Block  sphinx.Block
	Worth  float64
}

// Pick takes the next block of a stock that is not empty. Blocks of equal worth go in order,
// because the source gives neighbours paths that share no node.
func (s *Stock) Pick() Pick {
	b := s.remove(s.oldest(func(a, b float32) bool { return a > b }))
	s.spent++
	return Pick{b.number, b.block, float64(b.worth)}
}

// Snapshot returns the stock's state. It is valid until the stock next changes.
func (s *Stock) Snapshot() Snapshot {
	snapshot := Snapshot{Capacity: s.capacity, Spent: s.spent, Closed: s.closed}
	for i := range s.blocks {
		snapshot.Held.add(s.blocks[i].number, s.blocks[i].number+1)
	}
	snapshot.Held.coarsen(maxHeldRuns)
	return snapshot
}

// reserved returns the blocks of the saved reserve that are still held.
func (s *Stock) reserved() (set Set, count int) {
	for i := range s.blocks {
		if b := &s.blocks[i]; b.reserved {
			set.add(b.number, b.number+1)
			count++
		}
	}
	return set, count
}

// RenewReserve returns a new reserve to save, or nil while the saved one will do. It takes the
// newest blocks, which are spent last.
func (s *Stock) RenewReserve() []byte {
	size := min(reserveSize, len(s.blocks))
	if _, left := s.reserved(); 4*left >= 3*size {
		return nil
	}
	reserve := make([]byte, 0, size*(sphinx.BlockSize+10))
	for i := range s.blocks {
		b := &s.blocks[i]
		if b.reserved = i >= len(s.blocks)-size; b.reserved {
			reserve = append(wire.AppendUints(reserve, uint64(b.number), uint64(b.expiry)), b.block[:]...)
		}
	}
	return reserve
}

// AppendState appends what must be saved, with the reserve, before any picked block is used.
func (s *Stock) AppendState(b []byte) []byte {
	reserved, _ := s.reserved()
	return reserved.append(s.closed.append(wire.AppendUints(b, uint64(s.spent))))
}

// Restore fills a new stock from what AppendState and RenewReserve returned, and returns the
// numbers of its blocks. A reserve that is missing or damaged leaves it empty, to be refilled.
func (s *Stock) Restore(state *wire.Reader, reserve []byte) (stocked []Number) {
	var reserved Set
	s.spent = state.Uint32()
	s.closed.parse(state, maxClosedRuns)
	reserved.parse(state, reserveSize)
	for r := wire.NewReader(reserve); r.More() && len(s.blocks) < s.capacity; {
		b := held{number: Number(r.Uint32()), expiry: parseTime(r).Unix(), worth: 1, reserved: true}
		r.Require(len(stocked) == 0 || b.number > stocked[len(stocked)-1])
		if r.Fill(b.block[:]); r.Err() == nil && reserved.Has(b.number) {
			s.blocks, stocked = append(s.blocks, b), append(stocked, b.number)
		}
	}
	return stocked
}
