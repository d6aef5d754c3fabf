package conversation

// Every step reads a head, and every node every change to one. So heads and pages are stored in
// binary. Each type lists its fields once, and a codec either writes that list or reads it.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc64"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/internal/base/wire"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// A codec reads from in, or if that is nil, appends to out.
type codec struct {
	in  *wire.Reader
	out []byte
}

// spareCodecs keep their buffers, so that a record is allocated once, at its size.
var spareCodecs = sync.Pool{New: func() any { return new(codec) }}

func encode(fields func(*codec)) []byte { return appendTo(nil, fields) }

func appendTo(b []byte, fields func(*codec)) []byte {
	c := spareCodecs.Get().(*codec)
	defer spareCodecs.Put(c)
	c.out = c.out[:0]
	fields(c)
	defer clear(c.out) // or a text would outlast its deletion
	return append(b, c.out...)
}

// decode leaves the byte strings that it reads pointing into stored.
func decode(stored []byte, fields func(*codec)) error {
	c := codec{in: wire.NewReader(stored)}
	fields(&c)
	c.in.Require(!c.in.More())
	return c.in.Err()
}

// numbers reads none that is negative. So it writes one as zero, which costs less than a record that cannot be read.
func numbers[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *codec, fields ...*T) {
	for _, f := range fields {
		if c.in != nil {
			*f = T(c.in.Max(1<<63 - 1))
		} else {
			c.out = wire.AppendUints(c.out, uint64(max(*f, 0)))
		}
	}
}

func list[T any](c *codec, items *[]T, each func(*T)) {
	count := len(*items)
	numbers(c, &count)
	for i := 0; i < count && (c.in == nil || c.in.Err() == nil); i++ {
		if c.in != nil {
			*items = append(*items, *new(T))
		}
		each(&(*items)[i])
	}
}

func optional[T any](c *codec, field **T, fields func(*T)) {
	present := *field != nil
	c.flags(&present)
	if present && c.in != nil {
		*field = new(T)
	}
	if present {
		fields(*field)
	}
}

func (c *codec) flags(fields ...*bool) {
	if c.in != nil {
		c.in.Flags(fields...)
		return
	}
	values := make([]bool, 0, 16)
	for _, f := range fields {
		values = append(values, *f)
	}
	c.out = wire.AppendFlags(c.out, values...)
}

func (c *codec) blob(f *[]byte) {
	if c.in == nil {
		c.out = wire.AppendBlob(c.out, *f)
	} else if b := c.in.Blob(); len(b) > 0 {
		*f = b
	}
}

// array takes one byte if the array is all zeros.
func (c *codec) array(f []byte) {
	var b []byte
	if bytes.Count(f, []byte{0}) < len(f) {
		b = f
	}
	c.blob(&b)
	copy(f, b)
}

func (c *codec) text(f *string) {
	if c.in != nil {
		*f = string(c.in.Blob())
	} else {
		c.out = wire.AppendBlob(c.out, []byte(*f))
	}
}

func (c *codec) times(fields ...*time.Time) {
	for _, f := range fields {
		var nanos int64
		if !f.IsZero() {
			nanos = f.UnixNano()
		}
		numbers(c, &nanos)
		if c.in != nil && nanos != 0 {
			*f = time.Unix(0, nanos).UTC()
		}
	}
}

func (c *codec) counts(f *map[string]int) {
	var names []string
	if len(*f) > 0 {
		names = slices.Sorted(maps.Keys(*f))
	}
	list(c, &names, c.text)
	if c.in != nil && len(names) > 0 {
		*f = make(map[string]int, len(names))
	}
	for _, name := range names {
		count := (*f)[name]
		numbers(c, &count)
		(*f)[name] = count
	}
}

func (c *codec) id(f *format.EntryID) {
	var b [8]byte
	binary.BigEndian.PutUint64(b[:], uint64(*f))
	c.array(b[:])
	if c.in != nil {
		*f = format.EntryID(binary.BigEndian.Uint64(b[:]))
	}
}

func (c *codec) spans(f *[]format.Span) {
	list(c, f, func(s *format.Span) {
		c.id(&s.First)
		numbers(c, &s.Count)
	})
}

func (c *codec) summary(s *Summary) {
	c.array(s.ID[:])
	c.times(&s.Opened, &s.Active, &s.Changed, &s.Restored)
	numbers(c, &s.Entries, &s.Arrived, &s.Returns, &s.RestoredAt, &s.Unshown)
	for kind := range s.Count {
		numbers(c, &s.Count[kind])
	}
	numbers(c, &s.Filed, &s.Mark)
	numbers(c, &s.Last)
	positions := len(s.ReadTo) > 0
	c.flags(&s.Over, &s.Seen, &s.Spam, &s.Apart, &s.Void, &s.NoHistory, &s.Keyed, &positions, &s.Aside, &s.Refiled, &s.Guessed)
	if positions {
		c.counts(&s.ReadTo)
	}
	c.blob(&s.Preview)
	c.counts(&s.Read)
	list(c, &s.Editors, c.text)
	list(c, &s.Labels, c.text)
	c.text(&s.Assignee)
	c.id((*format.EntryID)(&s.Introduction.ID))
	c.blob(&s.Introduction.Body)
	list(c, &s.Teams, func(team *uint16) { numbers(c, team) })
}

// Stamp returns a checksum of all that editors are shown of the conversation. It is the same on every node, and never zero.
func (h *Head) Stamp() uint64 {
	s := h.Summary
	s.Restored = time.Time{} // see [ReadHead]; the era stands for these
	s.RestoredAt = 0
	c := codec{out: make([]byte, 0, 512)}
	c.summary(&s)
	c.out = wire.AppendUints(c.out, uint64(h.Era), uint64(h.Shredded), uint64(len(h.Uploads)))
	return crc64.Checksum(c.out, stampTable) | 1
}

var stampTable = crc64.MakeTable(crc64.ECMA)

// headLevel is a head's first byte: the spool's level that brought its layout. An earlier head begins with 16 or 0.
const headLevel = 5

// ErrOldHead means that a head is from before the spool's level 5, as in a backup that is not yet converted.
var ErrOldHead = errors.New("the conversation's head is from an earlier release")

func (h *Head) fields(c *codec) {
	numbers(c, new(headLevel))
	c.summary(&h.Summary)
	numbers(c, &h.Stage)
	numbers(c, &h.Era)
	c.array(h.Lookup[:])
	c.times(&h.Sharp, &h.Stamped, &h.Returned)
	c.array(h.Clock[:])
	c.array(h.Key[:])
	numbers(c, &h.Blurred, &h.Unfolded, &h.Shredded, &h.SentMoved, &h.Out.Next, &h.Out.Saved)
	numbers(c, &h.Weight[0], &h.Weight[1], &h.Stored)
	list(c, &h.Out.Flight, func(end *int64) { numbers(c, end) })
	c.spans(&h.Sent)
	c.blob(&h.Recent)
	c.counts(&h.Unmarked)
	list(c, &h.Segments, func(s *Segment) {
		numbers(c, &s.End)
		numbers(c, &s.Sum)
	})
	list(c, &h.Seals, func(s *Seal) {
		numbers(c, &s.From, &s.Revocations)
		c.array(s.Key[:])
	})
	optional(c, &h.Unseen, func(u *Unseen) { numbers(c, &u.Position, &u.Seq) })
	handed := h.Handed != Handed{}
	c.flags(&h.Spoken, &h.Converted, &handed)
	if handed {
		numbers(c, &h.Handed.From, &h.Handed.To)
	}
	numbers(c, &h.AudienceEnd, &h.PlainEnd, &h.Masks.Unsaved.Seq)
	c.array(h.Masks.History[:])
	c.array(h.Masks.Unsaved.Key[:])
	c.array(h.Masks.Audiences[:])
	h.Attachment.fields(c)
}

func (a *Attachment) fields(c *codec) {
	c.array(a.Session[:])
	numbers(c, &a.Chat)
	numbers(c, &a.Replay, &a.Replayed, &a.Fresh, &a.Told, &a.Unused.C)
	numbers(c, &a.Welcome, &a.Unused.A, &a.Unused.B)
	polled := a.Poll != nil
	c.flags(&a.Owed, &a.Unavailable, &a.Withheld, &a.Search, &a.FiledMessage, &a.FiledDocument, &polled, &a.PreviewOwed)
	if polled {
		a.Poll = cmp.Or(a.Poll, new(PendingPoll))
		numbers(c, &a.Poll.Number)
		numbers(c, &a.Poll.Replies)
	}
	c.blob(&a.Notices)
	list(c, &a.Uploads, func(u *Upload) {
		numbers(c, &u.Stream)
		numbers(c, &u.Position, &u.Cuts, &u.Revocations)
		numbers(c, &u.Size, &u.Left)
		c.flags(&u.Archived)
	})
}

// Encode returns the head's stored form.
func (h *Head) Encode() []byte { return encode(h.fields) }

// DecodeHead returns a head at the stage Absent if nothing is stored. Its byte strings point into stored.
func DecodeHead(stored []byte) (h Head, err error) {
	if len(stored) > 0 && stored[0] != headLevel {
		return h, ErrOldHead
	}
	if stored != nil {
		err = decode(stored, h.fields)
	}
	return h, err
}

func (p *Page) fields(c *codec) {
	c.blob(new([]byte)) // unused, but the archive's segments have it
	numbers(c, &p.From)
	list(c, &p.Runs, func(r *Run) {
		numbers(c, &r.Kind)
		numbers(c, &r.Seq, &r.Day)
		numbers(c, &r.Hour)
		c.text(&r.ID)
		c.text(&r.Author)
		list(c, &r.Texts, c.blob)
	})
	if c.in != nil && !c.in.More() { // a page from before level 5 ends here, and the archive keeps such for good
		return
	}
	for i := range p.Runs {
		c.id(&p.Runs[i].Entry)
		c.id(&p.Runs[i].Refers)
		numbers(c, &p.Runs[i].Format)
	}
}

// Encode returns the page's stored form.
func (p *Page) Encode() []byte { return encode(p.fields) }

// DecodePage reads a page or a segment. Its texts point into stored.
func DecodePage(stored []byte) (p Page, err error) {
	err = decode(stored, p.fields)
	return p, err
}

// Encode returns the document's stored form.
func (d *Document) Encode() []byte { return marshal(d) }

// DecodeDocument fails if nothing is stored.
func DecodeDocument(stored []byte) (d Document, err error) {
	err = json.Unmarshal(stored, &d)
	if err == nil && d.Document == nil {
		err = errors.New("a document's record describes none")
	}
	return d, err
}

// DecodeVisit returns nil if nothing is stored, or nothing that can be read.
func DecodeVisit(stored []byte) *Visit {
	v := new(Visit)
	if json.Unmarshal(stored, v) != nil {
		return nil
	}
	return v
}

func marshal(record any) []byte {
	b, _ := json.Marshal(record) // records are plain structs, which always encode
	return b
}

const pointerSize = len(tipline.ID{}) + len(wick.SessionID{})

// PointerPrefix begins the shared entries that have pointers, and SaltKey is the one that says which has which.
const (
	PointerPrefix = "conversation/"
	SaltKey       = "conversation-salt"
)

// PointerKey names the shared entry that has a name's pointer. There are at most 65,536, however many conversations
// there are. The salt is secret, or a stranger could choose codenames that crowd one.
func PointerKey(salt []byte, name tipline.ID) string {
	sum := sha256.Sum256(slices.Concat(salt, name[:]))
	return fmt.Sprintf("%s%x", PointerPrefix, sum[:2])
}

// EncodePointers returns nil for none.
func EncodePointers(pointers []Pointer) (stored []byte) {
	for _, p := range pointers {
		stored = append(append(stored, p.Name[:]...), p.Box[:]...)
	}
	return stored
}

// DecodePointers reads a shared entry.
func DecodePointers(stored []byte) (pointers []Pointer) {
	for ; len(stored) >= pointerSize; stored = stored[pointerSize:] {
		pointers = append(pointers, Pointer{tipline.ID(stored), wick.SessionID(stored[len(tipline.ID{}):])})
	}
	return pointers
}
