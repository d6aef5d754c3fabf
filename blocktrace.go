package wick

import (
	"time"

	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

// A blockTrace passes on to a Trace what a source's cloak tells.
type blockTrace struct {
	*source
	peak int // bytes of credentials
}

func (s *source) blockTrace() cloak.Trace {
	if s.trace == nil {
		return nil
	}
	if s.trace.Dialled != nil {
		s.trace.Dialled()
	}
	return &blockTrace{source: s}
}

func (t *blockTrace) name(n supply.Number) BlockID { return BlockID(t.machine.BlockID(n)) }

func (t *blockTrace) Issued(n supply.Number, spec *sphinx.BlockSpec, expiry time.Time) {
	block := IssuedBlock{ID: t.name(n), Label: spec.Label, Expiry: expiry}
	for i, hop := range spec.Path {
		block.Route[i] = uint16(hop.Ref.Node)
	}
	for i := range block.Holds {
		block.Holds[i] = spec.Path[i].Hold
	}
	if t.trace.Issued != nil {
		t.trace.Issued(SessionID(t.machine.ID()), block)
	}
	if bytes := t.cloak.CredentialBytes(); bytes > t.peak && t.trace.Credentials != nil {
		t.peak = bytes
		t.trace.Credentials(SessionID(t.machine.ID()), bytes)
	}
}

func (t *blockTrace) Arrived(label sphinx.Label, n supply.Number, opened bool) {
	if t.trace.Arrived != nil {
		t.trace.Arrived(SessionID(t.machine.ID()), Arrival{Label: label, Opened: opened, ID: t.name(n)})
	}
}

func (t *blockTrace) Gone(numbers []supply.Number) {
	if t.trace.Gone == nil {
		return
	}
	var gone []BlockID
	for _, n := range numbers {
		gone = append(gone, t.name(n))
	}
	t.trace.Gone(SessionID(t.machine.ID()), gone)
}
