package format

// What a desk can read of a body that is [Sealed] or [Stored]. Such a body begins with the length of the source's wrap,
// that wrap, the team's number and the salt.

// SaltSize is the length of the random bytes that tell one sealing from all others.
const SaltSize = 16

// SourceWrap returns the part of a body by which the source opens it, and the body's salt. Both alias body, and both are
// nil if it is malformed. The wrap may be empty. It is not signed, so zeros in its place shut out the source and nobody else.
func SourceWrap(body []byte) (wrap, salt []byte) {
	wrap, _, salt = cutSealed(body)
	return wrap, salt
}

// Team returns the team that a body claims to be sealed to, or 0 if it is malformed.
func Team(body []byte) uint16 {
	_, team, _ := cutSealed(body)
	return team
}

func cutSealed(body []byte) (wrap []byte, team uint16, salt []byte) {
	r := reader{rest: body}
	wrap = r.take(int(r.byte()))
	team = r.uint16()
	salt = r.take(SaltSize)
	if r.bad {
		return nil, 0, nil
	}
	return wrap, team, salt
}
