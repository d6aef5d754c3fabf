package conversation

// A sealed body has a wrap by which the source opens it. With the codename, a seized disk would then give a history that
// its source had withheld, or show which conversation a void codename had.
//
// Entries never change, and most are in the archive. So each wrap is masked as it is filed, under keys that are in the
// head, and a choice erases those. Each reply's key is the hash of the one before, so the head can keep the keys of the
// replies that wait, and no earlier one.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// The purposes of the keys that follow from another.
const (
	forSource = iota
	forFirstReply
	forNextReply
	forStored
)

func (k Key) derive(purpose byte) Key {
	if k == (Key{}) {
		return k
	}
	const label = "lanternpost 3 key "
	var b [len(label) + len(k) + 1]byte
	copy(b[:], label)
	copy(b[len(label):], k[:])
	b[len(b)-1] = purpose
	return sha256.Sum256(b[:])
}

// at returns the ratchet at a reply that is not before its own.
func (r ReplyKey) at(seq int) ReplyKey {
	for ; r.Seq < seq && r.Key != (Key{}); r.Seq++ {
		r.Key = r.Key.derive(forNextReply)
	}
	return r
}

// masked returns a copy of a body, with the source's wrap masked or unmasked. With no key, that is erased.
func masked(body []byte, key Key) []byte {
	body = bytes.Clone(body)
	wrap, salt := format.SourceWrap(body)
	if key == (Key{}) || len(wrap) == 0 {
		clear(wrap)
		return body
	}
	block, _ := aes.NewCipher(key[:]) // it has 32 bytes
	cipher.NewCTR(block, salt).XORKeyStream(wrap, wrap)
	return body
}

// maskOf returns the key of an entry's wrap, or zero if that is erased.
func (s *Step) maskOf(kind tipline.Kind, seq int) Key {
	switch kind {
	case tipline.FromSource, tipline.Upload:
		return s.Masks.History.derive(forSource)
	case tipline.Audience:
		return s.Masks.Audiences
	case tipline.FromEditor:
		return s.replyKey(seq)
	}
	return Key{}
}

// replyKey goes on from the last that the step has used, so a long history costs one hash for each reply.
func (s *Step) replyKey(seq int) Key {
	from := s.Masks.Unsaved
	if seq < from.Seq {
		from = ReplyKey{Key: s.Masks.History.derive(forFirstReply)}
	}
	if last := s.lastReply; from.Key != (Key{}) && last.Seq > from.Seq && last.Seq <= seq {
		from = last
	}
	s.lastReply = from.at(seq)
	return s.lastReply.Key
}

// maskWrap returns a body as it is to be filed.
func (s *Step) maskWrap(kind tipline.Kind, seq int, body []byte) []byte {
	if s.Masks.Unsaved.Key == (Key{}) && !s.Void {
		s.Masks.History = Key(format.NewDocumentKey())
		s.Masks.Unsaved = ReplyKey{Key: s.Masks.History.derive(forFirstReply)}
		s.eraseMasks()
	}
	if kind == tipline.Audience && s.Masks.Audiences == (Key{}) && !s.Void {
		s.Masks.Audiences = Key(format.NewDocumentKey())
	}
	return masked(body, s.maskOf(kind, seq))
}

// unmaskWrap returns a body of any format as it is to be sent.
func (s *Step) unmaskWrap(f format.BodyFormat, kind tipline.Kind, seq int, body []byte) []byte {
	if f != format.Sealed {
		return body
	}
	return masked(body, s.maskOf(kind, seq))
}

// eraseMasks forgets the keys that no return could need.
func (s *Step) eraseMasks() {
	was := s.Masks
	s.Masks.Unsaved = s.Masks.Unsaved.at(s.Out.Saved)
	switch {
	case s.Void:
		s.Masks = Masks{}
	case s.NoHistory:
		s.Masks.History = Key{}
	default:
		return // nothing is forgotten, so nothing need be saved
	}
	if s.Masks != was {
		s.dirty = true
	}
}
