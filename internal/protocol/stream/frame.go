package stream

import (
	"slices"

	"example.org/wick/internal/base/wire"

	"example.org/wick/internal/protocol/limits"
)

// The first varint of a frame.
const (
	frameData = iota
	frameReport
	frameForgotten
	framePort
	frameAllowance
)

// maxTallies bounds what one report says of pieces that are not yet in order. A bulk window holds
// fewer full pieces than this.
const maxTallies = 60

// A span says which bytes of a stream a piece holds.
type span struct{ from, to uint64 }

func (s span) length() int { return int(s.to - s.from) }

// A shape is all that is the same in every symbol of a piece.
type shape struct {
	span
	need int    // symbols that rebuild it
	sum  uint32 // of the stream, up to the piece's end
}

// A data frame carries one symbol of one piece.
type data struct {
	id ID
	shape
	symbol
}

// maxDataHeader bounds a data frame but for its symbol.
const maxDataHeader = 1 + 5 + 9 + 3 + 1 + 5 + 2

func (d *data) append(b []byte) []byte {
	b = wire.AppendUints(b, frameData, uint64(d.id), d.from, uint64(d.length()), uint64(d.need), uint64(d.sum), uint64(d.index))
	return append(b, d.bytes...)
}

func (d *data) parse(r *wire.Reader) {
	d.id = ID(r.Uint32())
	d.from = r.Uint()
	d.to = d.from + r.Max(limits.InteractiveWindow)
	d.need = r.Int(MaxNeed)
	d.sum = r.Uint32()
	d.index = r.Int(symbols - 1)
	r.Require(d.need > 0 && d.need <= d.length())
	if r.Err() == nil {
		d.bytes = r.Bytes(symbolSize(d.length(), d.need))
	}
}

// A tally says how many symbols of a piece the receiver has. They are in its memory only, so a
// tally acknowledges nothing, and a later report may take it back.
type tally struct {
	span
	have int
}

// A report is an acknowledgement: all that one end knows of one stream. It gives totals and never differences,
// so any one report makes up for all that were lost before it.
type report struct {
	id ID

	acked  uint64 // of what this end wrote
	closed bool
	final  uint64 // what this end has written, if it is closed, the stream is bulk, or it is the intake

	received  uint64
	sum       uint32 // of the bytes received
	window    uint64 // how many more it will take
	unread    uint64 // how many of the last received are not safe: see unread.go
	closeSeen bool
	stopped   bool
	tallies   []tally

	reset, settled bool
}

func (p *report) append(b []byte) []byte {
	b = wire.AppendUints(b, frameReport, uint64(p.id))
	b = wire.AppendFlags(b, p.closed, p.closeSeen, p.stopped, p.reset, p.settled)
	tallies := p.tallies
	if p.unread > 0 { // it goes as a tally of bytes that are in order
		unread := tally{span: span{p.received - p.unread, p.received}}
		tallies = append([]tally{unread}, tallies[:min(len(tallies), maxTallies-1)]...)
	}
	b = wire.AppendUints(b, p.acked, p.final, p.received, uint64(p.sum), p.window, uint64(len(tallies)))
	for _, t := range tallies {
		b = wire.AppendUints(b, t.to-p.received, uint64(t.length()), uint64(t.have))
	}
	return b
}

func (p *report) parse(r *wire.Reader) {
	p.id = ID(r.Uint32())
	r.Flags(&p.closed, &p.closeSeen, &p.stopped, &p.reset, &p.settled)
	p.acked = r.Uint()
	p.final = r.Uint()
	p.received = r.Uint()
	p.sum = r.Uint32()
	p.window = r.Max(limits.BulkWindow)
	for range r.Int(maxTallies) {
		to := p.received + r.Max(limits.BulkWindow)
		t := tally{span{to - r.Max(to), to}, r.Int(MaxNeed)}
		if to == p.received {
			p.unread = t.to - t.from
		} else {
			p.tallies = append(p.tallies, t)
		}
	}
}

// A forgotten frame names a run of streams of one kind that its sender has finished with. Packets name them all,
// unasked, since an end that has lost the whole of one could not ask.
type forgotten struct {
	kind     ID
	from, to uint32 // their numbers
}

func (g forgotten) append(b []byte) []byte {
	return wire.AppendUints(b, frameForgotten, uint64(g.kind), uint64(g.from), uint64(g.to))
}

func parseRun(r *wire.Reader) forgotten {
	return forgotten{ID(r.Int(kinds - 1)), r.Uint32(), r.Uint32()}
}

func (g forgotten) has(id ID) bool {
	return id%kinds == g.kind && g.from <= id.number() && id.number() < g.to
}

// Frames are the streams' part of one packet.
type Frames struct {
	data      []data
	reports   []report
	forgotten []forgotten
	ports     []portRun
	allowance int
}

// Parse reads frames to the end of r's input. They point into it.
func (f *Frames) Parse(r *wire.Reader) {
	for r.More() {
		switch r.Int(frameAllowance) {
		case frameData:
			f.data = append(f.data, data{})
			f.data[len(f.data)-1].parse(r)
		case frameReport:
			f.reports = append(f.reports, report{})
			f.reports[len(f.reports)-1].parse(r)
		case frameForgotten:
			f.forgotten = append(f.forgotten, parseRun(r))
		case framePort:
			f.ports = append(f.ports, parsePortRun(r))
			r.Require(len(f.ports) <= maxPortRuns)
		case frameAllowance:
			f.allowance = r.Int(limits.MostStreams)
		}
	}
}

// DropResets leaves out the reports of streams that their sender has reset.
func (f *Frames) DropResets() {
	f.reports = slices.DeleteFunc(f.reports, func(p report) bool { return p.reset })
}
