package format

// A frame is a kind, a length and a body. Each frame has one encoding, and Decode refuses any other.

import (
	"cmp"
	"encoding/binary"
	"time"

	"example.org/wick/lanternpost/entry"
)

var order = binary.BigEndian

// Encode returns a frame's bytes.
func Encode(f Frame) []byte { return Append(make([]byte, 0, 64), f) }

// Append adds a frame's bytes to b.
func Append(b []byte, f Frame) []byte {
	start := len(b)
	b = append(b, f.FrameKind(), 0, 0)
	switch f := f.(type) {
	case Entry:
		b = appendEntry(b, f)
	default:
		b = f.(interface{ appendBody([]byte) []byte }).appendBody(b)
	}
	order.PutUint16(b[start+1:], uint16(len(b)-start-headerSize))
	return b
}

// Decode reads the frame at the start of b, and returns its length. While the
// frame is incomplete it returns nil and no error. An entry's Body aliases b.
func Decode(b []byte) (Frame, int, error) {
	if len(b) < headerSize {
		return nil, 0, nil
	}
	if b[0] >= firstUnknownKind {
		return nil, 0, ErrUnknownKind
	}
	end := headerSize + int(order.Uint16(b[1:]))
	if end > MaxFrame {
		return nil, 0, ErrMalformed
	}
	if len(b) < end {
		return nil, 0, nil
	}
	r := reader{rest: b[headerSize:end]}
	f := r.frame(b[0])
	if r.bad || len(r.rest) > 0 {
		return nil, 0, ErrMalformed
	}
	return f, end, nil
}

// A reader takes fields off a body. Once it is bad, it gives zeros.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) require(ok bool) { r.bad = r.bad || !ok }

func (r *reader) take(n int) []byte {
	r.require(n <= len(r.rest))
	if r.bad {
		return make([]byte, n)
	}
	field := r.rest[:n:n]
	r.rest = r.rest[n:]
	return field
}

func (r *reader) byte() byte     { return r.take(1)[0] }
func (r *reader) uint16() uint16 { return order.Uint16(r.take(2)) }
func (r *reader) uint32() uint32 { return order.Uint32(r.take(4)) }
func (r *reader) uint64() uint64 { return order.Uint64(r.take(8)) }
func (r *reader) id() EntryID    { return EntryID(r.uint64()) }

func (r *reader) bit() bool {
	b := r.byte()
	r.require(b <= 1)
	return b == 1
}

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}

func (r *reader) time() time.Time {
	seconds := r.uint32()
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(seconds), 0)
}

func appendTime(b []byte, t time.Time) []byte { return order.AppendUint32(b, uint32(max(t.Unix(), 0))) }

func (r *reader) frame(kind byte) Frame {
	switch kind {
	case kindHello:
		return r.hello()
	case kindEntry:
		return r.entry()
	case kindAsk:
		return r.ask()
	case kindState:
		return State{r.span(), r.fate()}
	case kindWelcome:
		return Welcome{[16]byte(r.take(16)), r.bit(), r.uint32(), r.uint32()}
	case kindUnknown:
		return Unknown{r.uint64(), r.time(), r.bit()}
	case kindElsewhere:
		return Elsewhere{r.byte(), r.byte()}
	case kindGap:
		sort := r.byte()
		r.require(sort <= 2)
		return Gap{sort == 1, sort == 2}
	case kindTeams:
		return r.teams()
	case kindRestriction:
		return r.restriction()
	case kindPoll:
		return Poll{r.uint32()}
	case kindActivity:
		return Activity{r.uint64(), r.uint64(), r.uint64()}
	case kindTrimmed:
		return Trimmed{}
	case kindPreview:
		return Preview{r.entry()}
	case kindProbe:
		return Probe{}
	case kindRestored:
		return Restored{r.uint32(), r.time()}
	case kindChoice:
		c := Choice{Option(r.byte()), r.id()}
		r.require(c.Option == NoHistory || c.Option == Void)
		return c
	case kindCancel:
		c := Cancel{r.id()}
		r.require(c.ID != 0)
		return c
	}
	r.bad = true
	return nil
}

func (h Hello) appendBody(b []byte) []byte {
	b = append(b, cmp.Or(h.Version, Version), bit(h.Return)|bit(h.Search || h.Void)<<1)
	b = order.AppendUint16(append(b, h.Proof[:]...), h.Revocations)
	return append(b, h.Known[:]...)
}

// hello gives only the version of a hello that is too old.
func (r *reader) hello() Hello {
	h := Hello{Version: r.byte()}
	r.require(h.Version != 0)
	if h.Version < Version {
		r.rest = nil
		return h
	}
	purpose := r.byte()
	r.require(purpose <= 3)
	return Hello{h.Version, purpose&1 == 1, purpose == 2, purpose == 3, Proof(r.take(len(Proof{}))), r.uint16(), [16]byte(r.take(16))}
}

func appendEntry(b []byte, e Entry) []byte {
	b = append(order.AppendUint64(b, uint64(e.ID)), byte(e.TravelsAs()), byte(e.Format))
	b = order.AppendUint32(order.AppendUint64(b, uint64(e.Refers)), e.Number)
	b = appendTime(b, e.Time)
	if f := e.File; f != nil {
		b = append(order.AppendUint64(b, uint64(f.Size)), f.Hash[:]...)
		b = append(append(b, bit(f.Sealed)), f.Original[:]...)
		b = appendFate(b, f.Fate)
	}
	return append(b, e.Body...)
}

func (r *reader) entry() Entry {
	e := Entry{ID: r.id(), Kind: Kind(r.byte()), Format: BodyFormat(r.byte()), Refers: r.id(), Number: r.uint32(), Time: r.time()}
	longest := MaxText
	if e.Kind == Document || e.Kind == entry.Attachment {
		e.File = r.file()
		longest = MaxName
	}
	if e.Format != Plain {
		longest += MaxWrapping
	}
	r.require(e.ID != 0 && e.Kind != 0 && len(r.rest) <= longest)
	r.require(len(r.rest) > 0 || e.Kind != Message && e.Kind != Reply)
	if e.Kind == entry.Attachment {
		e.Kind = Reply
		r.require(e.File.Size <= MaxAttachment)
	}
	if len(r.rest) > 0 {
		e.Body = r.take(len(r.rest))
	}
	return e
}

func (r *reader) file() *File {
	size := r.uint64()
	f := &File{Size: int64(size), Hash: [32]byte(r.take(32)), Sealed: r.bit(), Original: [32]byte(r.take(32)), Fate: r.fate()}
	r.require(size <= MaxDocument || f.Sealed && size <= MaxSealed)
	return f
}

// A fate is one byte: its verdict, plus these.
const (
	fateDeleted   = 4
	fateCancelled = 8
	fateOffset    = 16 // is never added to anything, and the offset follows
)

func appendFate(b []byte, f Fate) []byte {
	if f.Offset > 0 {
		return order.AppendUint64(append(b, fateOffset), uint64(f.Offset))
	}
	return append(b, byte(f.Verdict)|fateDeleted*bit(f.Deleted)|fateCancelled*bit(f.Cancelled))
}

func (r *reader) fate() Fate {
	b := r.byte()
	if b == fateOffset {
		offset := r.uint64()
		r.require(offset > 0 && offset <= MaxSealed)
		return Fate{Offset: int64(offset)}
	}
	r.require(b < fateOffset)
	return Fate{Verdict: Verdict(b % fateDeleted), Deleted: b&fateDeleted != 0, Cancelled: b&fateCancelled != 0}
}

func (s Span) append(b []byte) []byte {
	return order.AppendUint16(order.AppendUint64(b, uint64(s.First)), s.Count)
}

func (r *reader) span() Span {
	s := Span{r.id(), r.uint16()}
	r.require(s.First != 0 && s.Count > 0 && s.Last() >= s.First)
	return s
}

func (a Ask) appendBody(b []byte) []byte {
	for _, s := range a {
		b = s.append(b)
	}
	return b
}

func (r *reader) ask() (a Ask) {
	for len(r.rest) > 0 && !r.bad {
		a = append(a, r.span())
	}
	r.require(len(a) <= MaxSpans)
	return a
}

func (s State) appendBody(b []byte) []byte     { return appendFate(s.Span.append(b), s.Fate) }
func (e Elsewhere) appendBody(b []byte) []byte { return append(b, e.Cell, e.Shard) }
func (Probe) appendBody(b []byte) []byte       { return b }
func (c Cancel) appendBody(b []byte) []byte    { return order.AppendUint64(b, uint64(c.ID)) }

func (g Gap) appendBody(b []byte) []byte {
	if g.Unavailable {
		return append(b, 1)
	}
	return append(b, 2*bit(g.Stored))
}

func (w Welcome) appendBody(b []byte) []byte {
	b = append(append(b, w.Conversation[:]...), bit(w.Withheld))
	return order.AppendUint32(order.AppendUint32(b, w.Messages), w.Documents)
}

func (u Unknown) appendBody(b []byte) []byte {
	return append(appendTime(order.AppendUint64(b, u.Serial), u.Restored), bit(u.Voided))
}

func (r Restored) appendBody(b []byte) []byte { return appendTime(order.AppendUint32(b, r.Era), r.Day) }

func (c Choice) appendBody(b []byte) []byte {
	return order.AppendUint64(append(b, byte(c.Option)), uint64(c.Shown))
}

func (t Teams) appendBody(b []byte) []byte {
	b = append(b, byte(len(t)))
	for _, team := range t {
		b = order.AppendUint16(b, team)
	}
	return b
}

func (r *reader) teams() (t Teams) {
	for range r.byte() {
		t = append(t, r.uint16())
	}
	return t
}

func (f Restriction) appendBody(b []byte) []byte {
	b = append(b, bit(f.Restricted), byte(len(f.Named)))
	for _, identity := range f.Named {
		b = append(b, identity[:]...)
	}
	return b
}

func (r *reader) restriction() Restriction {
	f := Restriction{Restricted: r.bit()}
	for range r.byte() {
		f.Named = append(f.Named, [64]byte(r.take(64)))
	}
	return f
}
