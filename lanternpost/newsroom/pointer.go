package newsroom

// A pointer leads from a codename's lookup key to its conversation's box. It is written after the head that has the
// key, and counts only while that head does. So whoever finds one that does not count may remove it, and a write
// that comes late does no harm.

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/tipline"
)

// A pointer is one name's, as it was read.
type pointer struct {
	conversation.Pointer // its Box is zero if the name has none
	entry                intake.Entry
}

func (p pointer) exists() bool { return p.Box != wick.SessionID{} }

// salt returns the cell's salt, which the first node to want it draws.
func (n *Newsroom) salt(ctx context.Context) ([]byte, error) {
	for n.pointerSalt.Load() == nil {
		e, err := n.node.Get(ctx, conversation.SaltKey)
		if err == nil && e.Value != nil {
			n.pointerSalt.Store(&e.Value)
		} else if err == nil {
			err = n.node.Swap(ctx, intake.Entry{Key: conversation.SaltKey, Value: []byte(rand.Text())})
		}
		if err != nil && !raced(err) {
			return nil, err
		}
	}
	return *n.pointerSalt.Load(), nil
}

// raced reports that an entry must be read again, to learn how a swap has left it.
func raced(err error) bool {
	return errors.Is(err, intake.ErrConflict) || errors.Is(err, intake.ErrUnknown)
}

func (n *Newsroom) pointer(ctx context.Context, name tipline.ID) (p pointer, err error) {
	salt, err := n.salt(ctx)
	if err != nil {
		return p, err
	}
	key := conversation.PointerKey(salt, name)
	p.entry, err = n.node.Get(ctx, key)
	p.entry.Key = key
	p.Name = name
	for _, stored := range conversation.DecodePointers(p.entry.Value) {
		if stored.Name == name {
			p.Box = stored.Box
		}
	}
	return p, err
}

// repoint has a name lead to a box, or to none if that is zero. It gives [intake.ErrConflict] if the pointer, or
// another in its entry, has changed since it was read.
func (n *Newsroom) repoint(ctx context.Context, p pointer, box wick.SessionID) error {
	pointers := slices.DeleteFunc(conversation.DecodePointers(p.entry.Value), func(other conversation.Pointer) bool { return other.Name == p.Name })
	if box != (wick.SessionID{}) {
		pointers = append(pointers, conversation.Pointer{Name: p.Name, Box: box})
	}
	p.entry.Value = conversation.EncodePointers(pointers)
	return n.node.Swap(ctx, p.entry)
}

// unpoint removes a name's pointer, if it leads to a box.
func (n *Newsroom) unpoint(ctx context.Context, name tipline.ID, box wick.SessionID) error {
	for {
		p, err := n.pointer(ctx, name)
		if err != nil || p.Box != box {
			return err
		}
		if err := n.repoint(ctx, p, wick.SessionID{}); !raced(err) {
			return err
		}
	}
}

// follow returns a lookup key's pointer, and the head of the conversation that it leads to in this cell, or nil.
// It finishes a beginning that has got as far as its pointer.
func (n *Newsroom) follow(ctx context.Context, lookup tipline.ID) (pointer, *head, error) {
	p, err := n.pointer(ctx, lookup)
	if err != nil || !p.exists() {
		return p, nil, err
	}
	h, err := n.savedHead(ctx, p.Box)
	if err == nil && h.Stage == conversation.Claiming && h.Lookup == lookup {
		h, err = n.welcome(ctx, p.Box)
	}
	if err != nil || !h.Leads(lookup) {
		return p, nil, unlessAbsent(err)
	}
	return p, &h, nil
}
