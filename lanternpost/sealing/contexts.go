package sealing

import (
	"crypto/hpke"
	"sync"
)

// maxContexts is more than a conversation's writers and readers need at once. It bounds what a stranger can have kept.
const maxContexts = 64

// A context is an HPKE context, of either end. Each entry takes a secret from it, by its salt. So only the first entry
// that a writer seals to a reader costs X25519, and yet each opens by itself.
type context struct {
	enc    []byte
	export func(context string, length int) ([]byte, error)
}

func (c context) secret(salt Salt) []byte {
	secret, _ := c.export(string(salt[:]), len(EntryKey{})) // fails only on a length over 64 KB
	return secret
}

func newSender(to PublicKey, info []byte) (context, error) {
	enc, sender, err := hpke.NewSender(to.hpke(), kdf, aead, info)
	if err != nil {
		return context{}, ErrBadKey
	}
	return context{enc, sender.Export}, nil
}

// contexts are those of one conversation. They are kept only in memory.
type contexts struct {
	mu   sync.Mutex
	kept map[string]context
}

func (cs *contexts) get(name string, create func() (context, error)) (context, error) {
	cs.mu.Lock()
	c, found := cs.kept[name]
	cs.mu.Unlock()
	if found {
		return c, nil
	}
	c, err := create()
	if err != nil {
		return c, err
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.kept == nil || len(cs.kept) >= maxContexts {
		cs.kept = map[string]context{}
	}
	cs.kept[name] = c
	return c, nil
}

func (cs *contexts) sender(to PublicKey, info []byte) (context, error) {
	return cs.get(string(hash("sender", to[:], info)), func() (context, error) { return newSender(to, info) })
}

// open returns the key that a recipient's part of a header gives, or nil.
func (cs *contexts) open(k *Keys, info []byte, salt Salt, to recipient) []byte {
	c, err := cs.get(string(hash("recipient", k.identity[:], to.enc, info)), func() (context, error) {
		r, err := hpke.NewRecipient(to.enc[:encSize:encSize], k.open, kdf, aead, info)
		return context{export: r.Export}, err
	})
	if err != nil {
		return nil
	}
	if to.wrap == nil {
		return c.secret(salt)
	}
	key, _ := unbox(c.secret(salt), nil, to.wrap)
	return key
}
