package conversation

// This file is how a document is cut into parts, and encrypted.

import (
	"crypto/sha256"
	"encoding"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// Open decrypts the part that starts at an offset. A key that is older than the part's own may do so too: the part may
// have been put before the revocation as well, and that copy may land late, or be the one that a backup has.
func (p *Parts) Open(from int64, sealed []byte) ([]byte, error) {
	number := PartNumber(from, len(sealed)-format.SealOverhead)
	for _, earlier := range p.Earlier {
		part, err := earlier.Key.Open(number, sealed)
		if err == nil || from < earlier.Before {
			return part, err
		}
	}
	return p.Key.Open(number, sealed)
}

// InSpool reports that some may be in a box.
func (p *Parts) InSpool() bool { return p.Spool != wick.SessionID{} }

// PartNumber names a part in the archive, and is bound to it by its encryption. It stands for
// exactly one run of bytes. So a node that has lost the session without knowing it, and cuts the
// document in another place, cannot overwrite a part with one of another length.
func PartNumber(from int64, size int) int { return int(from)*format.SealedPartSize + size }

// ArchivedSize returns the size of the archive's part that starts at an offset.
func (d *Document) ArchivedSize(from int64) int {
	end := min(from-from%format.PartSize+format.PartSize, d.Document.Size)
	for _, cut := range d.Parts.Cuts {
		if cut > from {
			end = min(end, cut)
		}
	}
	return int(end - from)
}

// A SealedPart is a part that is ready to be stored.
type SealedPart struct {
	From   int64
	Number int
	Bytes  []byte
}

// Seal hashes and encrypts the document's next bytes as one part, and counts them as saved.
func (d *Document) Seal(part []byte) (SealedPart, error) {
	hash := sha256.New()
	if d.Parts.Hashing != nil {
		if err := hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(d.Parts.Hashing); err != nil {
			return SealedPart{}, err
		}
	}
	hash.Write(part)
	state, err := hash.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil {
		return SealedPart{}, err
	}
	from := d.Document.Saved
	number := PartNumber(from, len(part))
	d.Parts.Hashing = state
	d.Document.Saved += int64(len(part))
	return SealedPart{from, number, d.Parts.Key.Seal(number, part)}, nil
}

// verdict judges a document whose bytes have all been sealed.
func (d *Document) verdict() tipline.Verdict {
	hash := sha256.New()
	if d.Parts.Hashing != nil && hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(d.Parts.Hashing) != nil {
		return tipline.Damaged
	}
	if tipline.Hash(hash.Sum(nil)) != d.Document.Hash {
		return tipline.Damaged
	}
	return tipline.Verified
}
