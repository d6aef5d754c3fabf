# Payload keys: carried in the header, stored, or recomputed

**Problem.** To open a reply, a source needs the key with which each relay scrambled it. In the
Sphinx paper that key comes from the hop's key exchange, so the source must store it for every block
that may yet be used. A busy source has over 1,000 of those, and 16 KiB for them.

**Options.**

1. *Stored*, as in the paper: three relays' keys and the inner key, 64 bytes a block (d2576ca).
2. *Recomputed*: keep the seed and the path, and repeat three exchanges when a reply comes (d2576ca too).
3. *Carried*: derive the keys from the seed, and tell each relay its key in its own field of the
   header, which is encrypted and under the MAC (43a70c5). Seeds come from one secret and the
   block's number, so nothing is kept for a block but whether it has been used.

Measured as in [sphinx-variant.md](sphinx-variant.md), in µs, with IFMA / portable:

| | stored | recomputed | carried |
| --- | --- | --- | --- |
| bytes in a block | 170 | 170 | 218 |
| blocks that fit in a packet | 23 | 23 | 17 |
| kept for 1,000 blocks, beyond one secret | 64,000 bytes | 12,000 bytes of paths, and every public key that they name | nothing |
| open a reply | 11 / 12 | 94 / 92 | 11 / 11 |
| CPU for each delivered block | 120 / 311 | 203 / 392 | 122 / 318 |

**Chosen: carried**; 7466e96 removed the others. Stored keys are four times over the budget.
Recomputing nearly fills it, ties opening to old views of the directory, and makes a junk reply under
a live label cost the source eight times as much. Carrying costs 48 bytes a block, and 17 to a packet
is still well over the 7 required.

**Is it as safe?** A relay learns its own payload key in both designs, and no other. Here the key is
as secret as the next hop's name, and as hard to change. Senders choose it, but they knew it before
too. The block's holder sees only the encrypted header. The published proofs are for the paper's
design, so this is an argument and not a proof, and `docs/protocol.md` names the difference.

**Wrong guess.** IFMA does nothing for recomputing: the three exchanges depend on one another, so
each runs alone in eight lanes.
