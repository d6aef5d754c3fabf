# A second implementation of the packet format

**The problem.** Vectors that the Go code makes and the Go code checks show only that it agrees with
itself. They cannot show that `docs/protocol.md` says what the code does, or says enough.

**What was done.** `sphinx/second` is 260 lines of JavaScript, on Node's standard library,
written from the document and the vectors before its author had opened anything under `sphinx/` or
`internal/base/x25519`. It shares no library with the Go code: X25519, ChaCha20, AES and HMAC are
OpenSSL's, and Adiantum (ChaCha12, Poly1305, NH) is written out from the appendix. It blinds one
hop at a time, as the document does, where the Go code multiplies the scalars first, so the vectors
also check that shortcut. `go test ./sphinx/second` runs it in about half a second.

**What it found.** All 31 cases passed at the first run, so nothing in the document was wrong. The
guess had been that the appendix would be, since it restates a whole cipher in thirty lines. Three
places made the reader stop, and now say more:

- OpenSSL returns an error for an all-zero shared secret, where the document compares with zeros.
  Ported literally, step 1 of unwrapping throws on four of the vectors.
- `padding[n:33]` is the end of the padding, not its first `33 - n` bytes. The notation was exact,
  but it is the opposite of what one expects.
- `Poly(r, x)` clamps `r`. "Poly1305 under the key" implies it, but anyone who needs the appendix is
  writing Poly1305 by hand.

**What it does not show.** The vectors have no packet of the wrong length, and nothing on replay
tags beyond their value, or on roles and next hops: those are a node's business, and tested there.
