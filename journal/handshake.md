# The handshake

**The problem.** Forward secrecy and a post-quantum key exchange, from a standard construction, in
one packet each way, with room left for the blocks that the answer rides on, and a short address.

| option | why not |
| --- | --- |
| TLS 1.3 | needs an ordered stream under it, which is what we are trying to set up |
| Noise NK with ML-KEM in its payloads | the library has no hybrid patterns, so the mixing would be ours; and a hello is sent several times with different blocks, which Noise's transcript does not allow |
| HPKE to a long-term X-Wing key | a 1,216-byte address, and no forward secrecy |
| **two HPKE encapsulations** | chosen |

The hello is HPKE to the X25519 key in the address, and holds a secret and a one-time X-Wing key.
The welcome is HPKE to that key, with the secret as its context. It is the pattern of Noise NK with
KEMs, from the standard library alone. Recorded traffic needs both ML-KEM and X25519 broken; a
quantum computer at the time of the handshake could pose as the service.

The session's ID is a hash of the secret and the one-time key. So copies of a hello all name one
session, nobody can choose another's ID, and a proof of work is bound to it.

Packets are sealed with XChaCha20-Poly1305 under random nonces. Counters would save 20 bytes, but
would have to be saved before use, and an old disk would repeat them.

**The knock.** An intake that has lost a session cannot read its packets, and so has no blocks to say
so on. After three round trips of silence the source sends a hello that only asks. The same answer
covers a welcome that the intake gave up on before the source confirmed it.

**Cost.** In the simulation, at 10% loss a hop, opening takes 7.0 s on average until both ends know
it, and with the first 40 s of its life 11 packets with content, 21 of cover and 130 blocks. That makes
the warm-up the busiest time of `newsday`.

The address has since become a [root key](root-key.md), and sessions [change their keys](rekeying.md) hourly. Before that, someone who seizes either disk could read that session's
recorded packets, if they also had the Sphinx layers' keys, which are never saved.
