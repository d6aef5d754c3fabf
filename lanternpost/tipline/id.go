package tipline

import (
	"crypto/sha256"
	"encoding/hex"

	"example.org/wick/lanternpost/internal/format"
)

// An ID names a conversation, and is never used for another. It can be shown and logged
// without letting anyone take the conversation over. As text it is 32 hexadecimal digits.
type ID [16]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error { return format.Unhex(id[:], text) }

// A Hash is the SHA-256 of a document. As text it is what sha256sum prints.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return format.Unhex(h[:], text) }
