package supply

// A block's worth is its chance of arriving, beside that of a fresh one. The intake sees only a
// block's first hop. But it has the same view as the source, so it knows what share of the other
// nodes has gone since the block was made.

const (
	// gatewayDoubt is the most that a block is worth once any gateway has been lost. The source never
	// says whether the gateway was its own, and if it was, half of its blocks are dead.
	gatewayDoubt = 0.75
	// writtenOff is the most that a block is worth once its source has begun to replace it. It is
	// low enough that a stock of nothing else is short.
	writtenOff = 0.65
	// hopeless is the worth below which a block is not spent. It is kept until the next supply,
	// since its nodes may only have been paused.
	hopeless = 0.1
)

// A survival is the chance that a block's unseen hops have outlived some stretch of time.
type survival struct{ relays, gateway float32 }

var intact = survival{1, 1}

func survivalOf(then, now Network) survival {
	return survival{
		relays:  float32(surviving(then, now, 1) * surviving(then, now, 2)),
		gateway: float32(surviving(then, now, gateways)),
	}
}

func (s survival) times(other survival) survival {
	return survival{s.relays * other.relays, s.gateway * other.gateway}
}

// Survival returns the chance that a path which was drawn in one view still works in another.
func Survival(then, now Network) float64 {
	unseen := survivalOf(then, now)
	return surviving(then, now, 0) * float64(unseen.relays*unseen.gateway)
}

// surviving returns the share of a tier's nodes in then that now still accepts.
func surviving(then, now Network, tier int) float64 {
	nodes := then.Nodes(tier)
	alive := 0
	for _, ref := range nodes {
		if now.Accepts(ref) {
			alive++
		}
	}
	if alive == len(nodes) {
		return 1
	}
	return float64(alive) / float64(len(nodes))
}

// appraise has worth go by a new view.
func (s *Stock) appraise(net Network) {
	if s.basis == nil {
		s.basis = net
	}
	s.reviewed = net
	s.since = survivalOf(s.basis, net)
}

// rebase writes what has happened since the last supply into each block, so that the blocks of
// the next can join them.
func (s *Stock) rebase(net Network) {
	if net == s.basis && net == s.reviewed {
		return
	}
	s.appraise(net)
	for i := range s.blocks {
		s.blocks[i].health = s.blocks[i].health.times(s.since)
	}
	s.basis = net
	s.since = intact
}

// vouch notes that the source has just named all the blocks whose relays are dead in net.
func (s *Stock) vouch(net Network) {
	s.rebase(net)
	for i := range s.blocks {
		s.blocks[i].health.relays = 1
	}
}

// health returns what is known of a block's chances. The views alone would not do: a supply may
// arrive after its view has passed, and a new owner knows nothing of the views before its time.
func (s *Stock) health(b *held) survival {
	health := b.health.times(s.since)
	if b.number < s.stale {
		health.gateway = min(health.gateway, writtenOff)
	}
	return health
}

func (s *Stock) worth(b *held) float64 {
	health := s.health(b)
	if health.gateway < 1 {
		return float64(health.relays * min(health.gateway, gatewayDoubt))
	}
	return float64(health.relays)
}

func (s *Stock) usable(b *held) bool { return s.worth(b) >= hopeless }

// Usable returns how many blocks are worth spending, and their worth in all.
func (s *Stock) Usable() (count int, worth float64) {
	for i := range s.blocks {
		if b := &s.blocks[i]; s.usable(b) {
			count++
			worth += s.worth(b)
		}
	}
	return count, worth
}

// Short reports whether the stock needs a supply that was sent as a probe. It goes by the blocks
// that are likely to work, and not by their worth: one lost gateway is no reason for a write.
func (s *Stock) Short() bool {
	working := 0.0
	for i := range s.blocks {
		health := s.health(&s.blocks[i])
		working += float64(health.relays * health.gateway)
	}
	return working < shortBelow*float64(s.Full())
}

// Doubted reports whether a gateway may have been lost since the newest block was made.
func (s *Stock) Doubted() bool {
	for i := range s.blocks {
		if s.health(&s.blocks[i]).gateway == 1 {
			return false
		}
	}
	return true
}
