package stream

// This file is how a stream has a port. Until the intake is known to have a stream, every packet of the
// source's gives its port. So whichever packet opens the stream there, even by naming a later one, has it.

import (
	"math"
	"slices"

	"example.org/wick/internal/base/wire"
)

// maxPortRuns of those frames fit the room that the longest symbol leaves.
const maxPortRuns = 4

// A portRun gives the port of some streams of one kind.
type portRun struct {
	forgotten // which streams
	port      uint16
}

func (p portRun) append(b []byte) []byte {
	return wire.AppendUints(b, framePort, uint64(p.kind), uint64(p.from), uint64(p.to), uint64(p.port))
}

func parsePortRun(r *wire.Reader) portRun {
	return portRun{parseRun(r), uint16(r.Int(math.MaxUint16))}
}

func (f *Frames) portOf(id ID) uint16 {
	at := slices.IndexFunc(f.ports, func(p portRun) bool { return p.has(id) })
	if at < 0 {
		return 0
	}
	return f.ports[at].port
}

// Port returns what the source gave [Stream.SetPort], or zero.
func (s *Stream) Port() uint16 { return s.port }

// SetPort is for a source's stream that has just been opened, and only if [Mux.TakesPort].
func (s *Stream) SetPort(port uint16) { s.port = port }

// TakesPort reports whether the next stream may have a port. If not, it may once the intake has answered.
func (m *Mux) TakesPort() bool { return len(m.unheardPorts()) < maxPortRuns }

// unheardPorts returns the ports of the streams that the intake may not have yet: those after the last that it has named.
func (m *Mux) unheardPorts() (runs []portRun) {
	if m.side != Source {
		return nil
	}
	for _, kind := range [...]ID{0, bulkBit} {
		for n := m.opened[kind]; n > 0; n-- {
			s := m.Stream(ID(n-1)*kinds + kind)
			if s == nil || s.known {
				break
			}
			next := portRun{forgotten{kind, n - 1, n}, s.port}
			if last := len(runs) - 1; last >= 0 && runs[last].kind == kind && runs[last].from == n && runs[last].port == s.port {
				runs[last].from--
			} else if s.port != 0 {
				runs = append(runs, next)
			}
		}
	}
	return runs
}
