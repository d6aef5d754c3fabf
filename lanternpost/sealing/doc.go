// Package sealing signs and encrypts a conversation's entries from end to end, and judges those that arrive.
// docs/sealing.md specifies it. It has no clock, goroutine or I/O, and sources, editors and the safe all use it.
//
// It promises, against whoever runs the newsroom's servers, that
//
//   - only the source, the conversation's audience and the recovery key can read an entry;
//   - an entry that is [Verified] was written by the source or by a member of the audience, for this source's
//     conversation with this newsroom, as this kind and under this ID;
//   - [Arrange] finds any such entry that is repeated or moved, or left out before a later one;
//   - no input makes it panic, and an entry that does not open costs only itself.
package sealing

import (
	"encoding/hex"

	"example.org/wick/lanternpost/entry"
	"example.org/wick/lanternpost/internal/format"
)

// An Entry is an entry as it travels. Sealing binds its ID, Kind and Refers, and a document's size, hash and Sealed.
type (
	Entry      = entry.Entry
	EntryID    = entry.ID
	Kind       = entry.Kind
	File       = entry.File
	BodyFormat = entry.BodyFormat
)

// The kinds of entry.
const (
	KindMessage      = entry.Message
	KindReply        = entry.Reply
	KindDocument     = entry.Document
	KindNote         = entry.Note
	KindIntroduction = entry.Introduction
	KindAudience     = entry.Audience
	KindShare        = entry.Share
	KindAttachment   = entry.Attachment
)

// The formats of a body.
const (
	FormatPlain  = entry.Plain
	FormatSealed = entry.Sealed
	FormatStored = entry.Stored
)

type (
	// A Seed is a secret from which [Keys] follow.
	Seed [32]byte
	// A PublicKey is the X25519 key to which entries are sealed.
	PublicKey [32]byte
	// An Identity is an Ed25519 public key, and then a [PublicKey].
	Identity [64]byte
	// A Fingerprint is a hash of an [Identity].
	Fingerprint [16]byte
	// A KeyID is a short hash of a [PublicKey]. It finds a key, and proves nothing.
	KeyID [8]byte
	// A Name is what later entries call an entry. It covers the signer and the kind, so nothing else can stand in for that entry.
	Name [16]byte
	// A Salt is drawn for each sealing.
	Salt [format.SaltSize]byte
	// An EntryKey opens one entry.
	EntryKey [32]byte
)

// As text, all of those are hexadecimal.

func (s Seed) MarshalText() ([]byte, error)        { return hex.AppendEncode(nil, s[:]), nil }
func (k PublicKey) MarshalText() ([]byte, error)   { return hex.AppendEncode(nil, k[:]), nil }
func (i Identity) MarshalText() ([]byte, error)    { return hex.AppendEncode(nil, i[:]), nil }
func (f Fingerprint) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, f[:]), nil }
func (k KeyID) MarshalText() ([]byte, error)       { return hex.AppendEncode(nil, k[:]), nil }
func (n Name) MarshalText() ([]byte, error)        { return hex.AppendEncode(nil, n[:]), nil }
func (s Salt) MarshalText() ([]byte, error)        { return hex.AppendEncode(nil, s[:]), nil }
func (k EntryKey) MarshalText() ([]byte, error)    { return hex.AppendEncode(nil, k[:]), nil }

func (s *Seed) UnmarshalText(text []byte) error        { return format.Unhex(s[:], text) }
func (k *PublicKey) UnmarshalText(text []byte) error   { return format.Unhex(k[:], text) }
func (i *Identity) UnmarshalText(text []byte) error    { return format.Unhex(i[:], text) }
func (f *Fingerprint) UnmarshalText(text []byte) error { return format.Unhex(f[:], text) }
func (k *KeyID) UnmarshalText(text []byte) error       { return format.Unhex(k[:], text) }
func (n *Name) UnmarshalText(text []byte) error        { return format.Unhex(n[:], text) }
func (s *Salt) UnmarshalText(text []byte) error        { return format.Unhex(s[:], text) }
func (k *EntryKey) UnmarshalText(text []byte) error    { return format.Unhex(k[:], text) }

func (i Identity) String() string    { return hex.EncodeToString(i[:]) }
func (f Fingerprint) String() string { return hex.EncodeToString(f[:]) }
func (k KeyID) String() string       { return hex.EncodeToString(k[:]) }
