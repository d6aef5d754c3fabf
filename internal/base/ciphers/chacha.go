package ciphers

// runSize is the six blocks of ChaCha that xorRuns makes at a time.
const runSize = 6 * 64

// A state is ChaCha's input: a constant, the key, and a counter with a nonce.
type state struct {
	constant [16]byte
	key      [32]byte
	position [16]byte
}

func newState(key *[32]byte) state {
	return state{constant: [16]byte([]byte("expand 32-byte k")), key: *key}
}

// xchacha12 adds to data the stream of XChaCha with twelve rounds.
func xchacha12(key *[32]byte, nonce *[24]byte, data []byte) {
	const rounds = 12
	s := newState(key)
	s.position = [16]byte(nonce[:16])
	hchacha(&s, rounds)
	clear(s.position[:8])
	copy(s.position[8:], nonce[16:])

	whole := len(data) / runSize * runSize
	xorRuns(&s, data[:whole], rounds)
	var last [runSize]byte
	copy(last[:], data[whole:])
	xorRuns(&s, last[:], rounds)
	copy(data[whole:], last[:])
}
