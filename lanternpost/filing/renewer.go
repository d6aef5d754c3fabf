package filing

import "context"

// A Renewer keeps a key list in date while nobody is signed in.
type Renewer interface {
	// RenewList is [Vault.PublishList] for the next list, if that differs from the latest only by a later end.
	// It needs no sign-in, and is refused while an editor in the list has no account.
	RenewList(ctx context.Context, signed []byte) error
}
