package api

import "example.org/wick/internal/network/link"

// An Identity is a node's public key. As text it is what `wick keygen` prints.
type Identity [32]byte

func (id Identity) String() string { return link.Key(id).String() }

// MarshalText implements [encoding.TextMarshaler].
func (id Identity) MarshalText() ([]byte, error) { return link.Key(id).MarshalText() }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *Identity) UnmarshalText(text []byte) error { return (*link.Key)(id).UnmarshalText(text) }
