package supply

// A block's worth is its chance of still working, where a fresh one's is 1. The intake sees only a
// block's first hop: the second and third relays and the gateway are hidden from it. But it has the
// same view as the source, so it knows what share of those has gone since the block was made. It
// spends the best blocks first, and sends more copies of a reply on doubtful ones.

const (
	// gatewayDoubt is the most that a block is worth while any gateway is absent. The source never
	// says whether the gateway is its own, and if it is, half of its blocks lead nowhere.
	gatewayDoubt = 0.75
	// writtenOff is the most that a block is worth once its source has begun to replace it. It is
	// low enough that a stock of nothing else is short.
	writtenOff = 0.65
	// hopeless is the share of the gateways below which a block is kept until they are back. No loss of relays
	// forbids a block that may work, since it would never be worth more.
	hopeless = 0.1
)

// LikelyLost is the [Survival] below which a packet is not waited for.
const LikelyLost = 0.5

// Survival returns the chance that a packet whose path was drawn in one view was not lost with a
// node, given a later one.
func Survival(then, now Network) float64 {
	return surviving(then, now, 0) * unseenRelaysSurviving(then, now) * surviving(then, now, gateways)
}

// Recovered reports whether some layer has at least doubled between two views.
func Recovered(then, now Network) bool {
	for layer := range Layers {
		if len(now.Nodes(layer)) >= max(2*len(then.Nodes(layer)), 1) {
			return true
		}
	}
	return false
}

// AllGatewaysRestarted reports whether all but a few have gone or restarted between two views.
func AllGatewaysRestarted(then, now Network) bool { return surviving(then, now, gateways) < hopeless }

// unseenRelaysSurviving returns the chance that a path's second and third relays have both lasted.
func unseenRelaysSurviving(then, now Network) float64 {
	return surviving(then, now, 1) * surviving(then, now, 2)
}

// unseenRelaysSurviving is the same for a supply, which may have been made in a view that has since passed. Nothing
// names that view's nodes, so each unseen layer is taken to have fared as the supply's first hops have.
func (s *Supply) unseenRelaysSurviving(net Network) float32 {
	listed := float32(0)
	for i := range s.Blocks {
		if net.Accepts(s.Blocks[i].FirstHop()) {
			listed++
		}
	}
	share := listed / float32(max(len(s.Blocks), 1))
	return share * share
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

// appraise takes a new view, and works out what has been lost since the last supply. That is one figure for
// the whole stock, so no block need be touched.
func (s *Stock) appraise(net Network) {
	if s.basis == nil {
		s.basis = net
	}
	if len(s.blocks) == 0 {
		s.absent = nil
	} else if s.reviewed != nil {
		s.absent.follow(s.reviewed, net, s.blocks[0].number, s.blocks[len(s.blocks)-1].number+1)
	}
	s.reviewed = net
	s.since = float32(unseenRelaysSurviving(s.basis, net))
}

// Struck reports whether most paths have been lost since the last Review.
func (s *Stock) Struck(net Network) bool {
	return s.reviewed != nil && s.reviewed != net && Survival(s.reviewed, net) < LikelyLost
}

// Backdate has a stock that was just inherited count its blocks as made in an earlier view.
func (s *Stock) Backdate(then Network) {
	s.basis = then
	s.reviewed = then
}

// rebase multiplies that figure into each block, and starts it again from 1. Fresh blocks can then join them.
func (s *Stock) rebase(net Network) {
	if net == s.basis && net == s.reviewed {
		return
	}
	s.appraise(net)
	for i := range s.blocks {
		s.blocks[i].relays *= s.since
	}
	s.basis = net
	s.since = 1
}

// vouch notes that the source has just named all the blocks whose relays are dead in net.
func (s *Stock) vouch(net Network) {
	s.rebase(net)
	for i := range s.blocks {
		s.blocks[i].relays = 1
	}
}

// relayChance returns how likely it is that a block's unseen relays work.
func (s *Stock) relayChance(b *held) float64 { return float64(b.relays * s.since) }

// gatewayChance is the same for its gateway. The views alone would not do: a supply may arrive
// after its view has passed, and a new owner knows nothing of the views before its time.
func (s *Stock) gatewayChance(b *held) float64 {
	chance := s.absent.chance(b.number, s.reviewed)
	if b.number < s.stale {
		return min(chance, writtenOff)
	}
	return chance
}

func (s *Stock) worth(b *held) float64 {
	gateway := s.gatewayChance(b)
	switch {
	case gateway < hopeless:
		return 0
	case gateway < 1:
		return s.relayChance(b) * min(gateway, gatewayDoubt)
	}
	return s.relayChance(b)
}

func (s *Stock) usable(b *held) bool { return s.worth(b) > 0 }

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
		working += s.relayChance(&s.blocks[i]) * s.gatewayChance(&s.blocks[i])
	}
	return working < shortBelow*float64(s.Full())
}

// Doubted reports whether a gateway may have gone since the newest block was made, and not be back.
func (s *Stock) Doubted() bool {
	for i := range s.blocks {
		if s.gatewayChance(&s.blocks[i]) == 1 {
			return false
		}
	}
	return true
}
