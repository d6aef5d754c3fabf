package directory

// A Survey is what an authority's probes show of the network as a whole.
type Survey struct {
	Loss   uint8 // on working paths, in percent; even
	Outage bool  // no probe returns, so that no node can be blamed
}

// The loss moves in steps of two, which leaves its byte a bit for the outage. A reader that takes the byte for
// the loss is wrong by one percent.
const outageBit = 1

// Byte returns the survey's encoding.
func (s Survey) Byte() byte {
	if s.Outage {
		return s.Loss | outageBit
	}
	return s.Loss &^ outageBit
}

// ParseSurvey reads what Byte wrote.
func ParseSurvey(b byte) Survey { return Survey{Loss: b &^ outageBit, Outage: b&outageBit != 0} }

// electSurvey returns what a majority holds.
func electSurvey(n *Network, voters []*Opinion) Survey {
	return Survey{
		Loss:   uint8(Granted(n, voters, func(o *Opinion) int64 { return int64(o.Survey.Loss) })),
		Outage: agreed(n, voters, func(o *Opinion) bool { return o.Survey.Outage }),
	}
}
