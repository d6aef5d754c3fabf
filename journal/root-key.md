# A root in a safe

**The problem.** One secret was the address, the spool's key, the cluster's identity and the signer of invitations. It lay on every
node, and could not be changed. And the roster alone said whose node was whose: a tenant who wrote another's address on its own line was sent that
service's packets, and read session IDs, times and lengths.

## What the root signs

| option | why not |
| --- | --- |
| the root certifies a node's identity, which signs handshake keys that last days | A hello goes to any node and is opened by another, so the handshake key is shared. And a thief with the identity signs his own, so the days protect nothing. The only gain is forward secrecy for hellos, which the hourly mixing keys give already. |
| the root certifies one signing key, which admits nodes | Adding a node needs no trip to the safe. But nothing then names the stolen node, and a thief who keeps its identity can replay its new proof and be sent packets. |
| the root signs one list of all nodes | A node that certifies itself does not know the others, so the simple case would need a second mechanism. |
| the owner signs each welcome, and there is no handshake key | It is neat, but hellos and their blocks would be open to any node that the authorities list. |
| **a certificate for each node, with a handshake key that is new at each certifying** | chosen (0cbe0a6) |

These were argued, and only the last was built. A key is short-lived only if nothing beside it can make the next one. So the real lifetime is the time between
trips to the safe, which is 90 days by default. Renewing must change the key: certificates are public, so renewing the same one would renew an unnoticed thief's too.

That made renewal a rollout, since a hello for the new key may reach a node with the old file. The file keeps the last eight keys, and sources use the earliest that a working
node shows. It keeps them by count and not by date, so a wrong clock where the root is cannot drop a live one. A node tries at most two on a hello.

**Revocation is a count, and not a list.** Nodes share their secrets, so the theft of one is the theft of all. Every secret is derived from the root and the count. The root and a
backup are therefore enough to rebuild everything, and the root's file need hold no new secret after the day that it is made. The price is that a stale copy of it
could "revoke" to the stolen count. So the commands take up the count from the nodes' file that they replace.

## Getting it past the thief

The charter rides in the view, and authorities only ever move to a later one, whoever brings it. The first version published it with the node's first heartbeat.
But a node joins the network only after its cluster has started, and a cluster that is stopped waits for *all* its members, the stolen one too. The thief would have
held the revocation back by doing nothing. A node now announces it while it waits (8128f51).

Putting the card in each node's report would have cost 48 copies of 4 KiB with 16 cells. It is in the opinion once for each service, and only its address is sent while it is unchanged.

A majority must hold a charter, although it proves itself. Otherwise one authority could show a newer card to a chosen few. The vote is a median and not a match, because with
one authority down, two that differ for a moment would have made the count fall to zero.

Expiry goes by the view's epoch. So everyone with the same view gives the same answer, and nobody's clock is asked.

## What else the thief holds

Listing that turned up three things that certificates do not touch.

- **Sessions' keys** let him pose as the *source*, and so be sent the editors' replies. See [rekeying](rekeying.md).
- **Codenames' proofs** pass through a node that he runs, and each was good for ever. A signature by the codename would have to name the session, whose ID changes if an
  opening is started again with its early bytes. A hash chain needs nothing of the session: the proof for each count is the hash of the next. It costs 1,000 hashes and two bytes.
- **Editors' secrets** needed no code. Accounts were already filed under a keyed hash of the name, so a new key loses them all.

The spool is not encrypted again. He has the old values already, and a keyring that opens with any key is 20 lines. The disk's key check moves on first, or a node that was
started with the old file would take the new values for damage, and set its disk aside.

**Not solved.** A node that holds the root has no list of its fellows, so a stranger on the roster who never runs still counts there as a node that is down.
