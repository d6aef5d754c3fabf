package rig

import (
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
)

// Find waits until a codename has a conversation, and returns its ID.
func (r *Rig) Find(codename lanternpost.Codename) (id lanternpost.ID) {
	r.t.Helper()
	lookup := codename.Secret(r.Address.String()).ID()
	testnet.Eventually(r.t, "the codename to have a conversation", func() bool {
		var err error
		id, err = r.Rooms[0].Find(r.t.Context(), lookup)
		return err == nil
	})
	return id
}
