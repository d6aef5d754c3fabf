package sealing

// An attachment is a reply with a File. Its text has the key of the file's bytes, so whoever can open the reply, now
// or by a later share, can open the file, and nobody else.

import (
	"crypto/cipher"
	"crypto/sha256"
	"io"
	"slices"

	"example.org/wick/lanternpost/entry"
	"example.org/wick/lanternpost/internal/format"
)

// An Attachment is an editor's file, as its readers know it.
type Attachment struct {
	Name string
	// Size and Hash are those of the file as the editor chose it.
	Size int64
	Hash [sha256.Size]byte

	key *format.DocumentKey // nil unless its bytes are sealed
}

// Attach encrypts a file in place, under a new key, and returns the plain reply that offers it. Its ID is the same for a retry.
func (k *Keys) Attach(conversation [16]byte, id, name string, content []byte) Entry {
	key := format.NewDocumentKey()
	hash := sha256.Sum256(content)
	text := slices.Concat(key[:], hash[:], []byte(name))
	key.Stream(0).XORKeyStream(content, content)
	file := &File{Size: int64(len(content)), Hash: sha256.Sum256(content), Sealed: true}
	return Entry{ID: k.EntryID(conversation, entry.Attachment, id, text[len(key):]), Kind: KindReply, File: file, Body: text}
}

// ParseAttachment takes a reply's File and its opened text. If that is too short, no bytes have the Hash that it returns.
func ParseAttachment(f File, text []byte) Attachment {
	if !f.Sealed {
		return Attachment{Name: string(text), Size: f.Size, Hash: f.Hash}
	}
	a := Attachment{Size: f.Size, key: new(format.DocumentKey)}
	text = text[copy(a.key[:], text):]
	a.Name = string(text[copy(a.Hash[:], text):])
	return a
}

// Open decrypts the bytes that travelled. Hold what it gives against Hash before using any.
func (a Attachment) Open(travelled io.Reader) io.Reader {
	if a.key == nil {
		return travelled
	}
	return cipher.StreamReader{S: a.key.Stream(0), R: travelled}
}
