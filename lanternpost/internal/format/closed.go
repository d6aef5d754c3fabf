package format

// ClosedBody returns a sound [Sealed] body that no key opens: it has one recipient, whose key ID is zero.
// A desk gives that in the place of an entry which it keeps from an editor.
func ClosedBody() []byte {
	const recipients = 1 + 2 + SaltSize // the count follows an empty wrap, the team and the salt
	body := make([]byte, 256)
	body[recipients] = 1
	return body
}
