package format

import (
	"crypto/rand"
	"crypto/sha256"
	"math"
	"slices"

	"example.org/wick/lanternpost/entry"
)

// An EntryID names an entry of one conversation for good, at both ends. Zero names none.
//
// A device draws an ID for its first message and another for its first document, and counts up from each. So
// either end can list a long conversation's IDs in a few [Span]s.
type EntryID = entry.ID

// NewEntryID draws an ID from which a device can count up.
func NewEntryID() EntryID {
	var b [8]byte
	rand.Read(b[:])
	return EntryID(order.Uint64(b[:])>>2 + 1)
}

// HashedID makes an ID of a hash's first bytes.
func HashedID(sum []byte) EntryID { return EntryID(order.Uint64(sum)&^entry.LegacyBit | 1) }

// LegacyID returns the ID of an entry from before version 3, which had a number instead. The content of a
// message or a reply is its text. A document's is its SHA-256, or 32 zeros if it was deleted before the conversion.
func LegacyID(kind Kind, number int, content []byte) EntryID {
	head := order.AppendUint32(append([]byte("lanternpost 3 legacy "), byte(kind)), uint32(number))
	sum := sha256.Sum256(append(head, content...))
	return EntryID(order.Uint64(sum[:]) | entry.LegacyBit)
}

// ArrivalID is a second name for a reply from before version 3, since a source with no history never had its number. It goes by
// the reply's place in a session: zero for the first after the history, and negative within that.
func ArrivalID(session [16]byte, place int, text []byte) EntryID {
	return LegacyID(Reply, place, slices.Concat(session[:], text))
}

// A Span is IDs that follow each other.
type Span struct {
	First EntryID
	Count uint16
}

// Last returns the span's last ID.
func (s Span) Last() EntryID { return s.First + EntryID(s.Count) - 1 }

// Has reports whether an ID is in the span.
func (s Span) Has(id EntryID) bool { return id >= s.First && id-s.First < EntryID(s.Count) }

// Spans returns the fewest spans that have exactly some IDs, in order. It leaves out zeros.
func Spans(ids []EntryID) (spans []Span) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		last := len(spans) - 1
		switch {
		case id == 0:
		case last >= 0 && spans[last].Last()+1 == id && spans[last].Count < math.MaxUint16:
			spans[last].Count++
		default:
			spans = append(spans, Span{id, 1})
		}
	}
	return spans
}
