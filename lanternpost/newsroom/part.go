package newsroom

import (
	"crypto/sha256"
	"encoding"
	"encoding/json"
	"fmt"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

const (
	documentTable = "document/"
	partTable     = "part/"
)

// documentKey names the record of the document whose entry is at a position.
func documentKey(position int) string { return fmt.Sprintf("%s%08x", documentTable, position) }

// A record is all that is known of a document. It has no Time, which only its place in the log has.
type record struct {
	lanternpost.Entry
	Parts *parts `json:",omitempty"`
}

func readRecord(tx *wick.Tx, position int) (r record, err error) {
	err = json.Unmarshal(tx.Get(documentKey(position)), &r)
	return r, err
}

func (s *step) saveRecord(r *record) { ledger.Put(s.tx, documentKey(r.Position), r) }

// parts says where a document's bytes are. They are encrypted and stored in runs of at most
// [format.PartSize], called parts.
type parts struct {
	Name string // random
	Key  format.DocumentKey
	// Earlier has the keys of the first parts, if a revocation came while the document was arriving.
	Earlier []earlierKey `json:",omitempty"`
	// Archived says that they belong in the archive. Each part then ends at a multiple of
	// PartSize, at one of the Cuts, or with the document.
	Archived bool    `json:",omitempty"`
	Cuts     []int64 `json:",omitempty"`
	// Spool is the session whose records hold them: all of them if there is no archive, and
	// otherwise those that it has yet to take. They stay there even when the conversation moves on.
	Spool wick.SessionID `json:",omitzero"`
	// Hashing is SHA-256's state after the parts so far.
	Hashing []byte `json:",omitempty"`
}

// An earlierKey opens the parts that start before an offset.
type earlierKey struct {
	Before int64
	Key    format.DocumentKey
}

// open decrypts the part that starts at an offset. A key that is older than the part's own may do so too: the part may
// have been put before the revocation as well, and that copy may land late, or be the one that a backup has.
func (p *parts) open(from int64, sealed []byte) ([]byte, error) {
	number := partNumber(from, len(sealed)-format.SealOverhead)
	for _, earlier := range p.Earlier {
		part, err := earlier.Key.Open(number, sealed)
		if err == nil || from < earlier.Before {
			return part, err
		}
	}
	return p.Key.Open(number, sealed)
}

func (p *parts) inSpool() bool { return p.Spool != wick.SessionID{} }

func partPrefix(document string) string { return partTable + document + "/" }

// partKey names the record of the part that starts at an offset.
func partKey(document string, from int64) string {
	return fmt.Sprintf("%s%08x", partPrefix(document), from)
}

// partNumber names a part in the archive, and is bound to it by its encryption. It stands for
// exactly one run of bytes. So a node that has lost the session without knowing it, and cuts the
// document in another place, cannot overwrite a part with one of another length.
func partNumber(from int64, size int) int { return int(from)*format.SealedPartSize + size }

// archivedSize returns the size of the archive's part that starts at an offset.
func (r *record) archivedSize(from int64) int {
	end := min(from-from%format.PartSize+format.PartSize, r.Document.Size)
	for _, cut := range r.Parts.Cuts {
		if cut > from {
			end = min(end, cut)
		}
	}
	return int(end - from)
}

// A sealedPart is a part that is ready to be stored.
type sealedPart struct {
	from   int64
	number int
	bytes  []byte
}

// seal hashes and encrypts the document's next bytes as one part, and counts them as saved.
func (r *record) seal(part []byte) (sealedPart, error) {
	hash := sha256.New()
	if r.Parts.Hashing != nil {
		if err := hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(r.Parts.Hashing); err != nil {
			return sealedPart{}, err
		}
	}
	hash.Write(part)
	state, err := hash.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil {
		return sealedPart{}, err
	}
	from := r.Document.Saved
	number := partNumber(from, len(part))
	r.Parts.Hashing = state
	r.Document.Saved += int64(len(part))
	return sealedPart{from, number, r.Parts.Key.Seal(number, part)}, nil
}

// verdict judges a document whose bytes have all been sealed.
func (r *record) verdict() lanternpost.Verdict {
	hash := sha256.New()
	if r.Parts.Hashing != nil && hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(r.Parts.Hashing) != nil {
		return lanternpost.Damaged
	}
	if lanternpost.Hash(hash.Sum(nil)) != r.Document.Hash {
		return lanternpost.Damaged
	}
	return lanternpost.Verified
}
