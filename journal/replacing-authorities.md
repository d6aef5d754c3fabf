# Replacing an authority

## The problem

Every signature covered a hash of the authorities' keys, and every source had those keys in a file. So one lost or stolen key could be mended only by
a new network, and a new file for people whom nobody can reach. Adding a relay took a restart of each authority.

## What was chosen

The network keeps the identity of its first authorities for ever, and has a fixed number of seats. A numbered replacement gives one seat to a new key, and is signed
by those who sat before it. Every link that carries the directory starts with all of them (f7980ce). Only this design was built. The others fell on paper:

| option | why not |
| --- | --- |
| A new network identity for each set of authorities | Every descriptor is signed for the identity, so every node would start a new generation, and every reply block would die at once. |
| One offline key for the network, as a service has a root | Whoever held it could give any source a network of its own. The authorities belong to several organisations so that nobody can. |
| The source says which version it has, and is sent the rest | A gateway could tell sources apart by the age of their files. Sending everything costs 274 bytes a replacement, on a join of 14,483. |
| Sending only the latest set, signed by itself | A source that missed two replacements would have nothing to check it by. |
| Adding and removing seats | Opinions, clocks and tallies are all indexed by seat. Nobody asked for it, and a change of the majority's size in mid-vote is where the bugs would be. |

**Who signs.** The first thought was any majority. Of A, B and C, let A and C retire C. B has then signed nothing, and its operator's folder may be old. Whoever later finds
C's key needs only to talk B into one signature to have a second replacement number 1. So the leaver has no vote: A and B must both sign, each records that it has, and C's key
then has nobody to sign with. The price is that with A dead, A is the only one that can be replaced, which is the right one anyway.

It does not stop two retired keys together against a source that has heard nothing since, nor a key that stays and signs two rival replacements that two honest
operators have each approved. The second takes four seats and three signatures to prevent. [directory.md](../docs/directory.md#replacing-an-authority) says both.

**Where a node keeps it.** In the network file itself, rewritten in one step. A second file beside it would have left `wick ping` and the cluster commands on the old one. If the
write fails the node only warns, since the chain can be learnt again.

**The roster.** A signal to reload would have been one more command on each authority, so it is polled. A roster that is half copied can end between two nodes and parse well, and
would evict the rest. So a change is taken only when it has been read twice, and never if it empties a layer.

## Figures

200 sources echo 300 bytes with pauses of up to 2 s, for a minute, in one process on a busy machine. There are 12 relays, a hold of 450 ms and 10% loss a hop, and a relay
crashes every 12 s. In one of each pair of runs an authority is also stopped and replaced at each crash, four in all, and a relay is added to the roster. No byte was lost or out of order.

| round trip, in seconds | pair 1 | 2 | 3 | 4 | 5, with the machine eight times overloaded |
| --- | --- | --- | --- | --- | --- |
| p99, with replacements | 4.65 | 4.37 | 4.10 | 4.33 | 6.85 |
| p99, without | 4.54 | 4.83 | 4.41 | 4.15 | 7.00 |
| longest, with | 20.6 | 16.8 | 13.0 | 13.7 | 12.7 |
| longest, without | 14.2 | 11.4 | 13.5 | 12.6 | 14.7 |

The first two pairs made the longest wait look worse, and the next three did not. Five pairs cannot settle it. A replacement reached a source 0.7 to 0.9 s after the
file was written, most of which is the two readings.

Once, by hand: the page was built, all three authorities were then replaced, and Chromium used that page to send a tip and get a reply.

## Wrong guesses

- *The first test failed, three times of three.* It replaced all three authorities as fast as a source could talk, and a source talks without them. All were stopped before one had
  reread its file, so no node ever heard. An operator can do the same, and one with a lone authority must. The remedy was already there: nodes with no majority gossip with the
  gateways, so one gateway that starts with the new file tells everyone. That is now a test of its own, and in the guide.
- *An intake node would learn as relays do.* It may not dial a gateway, so one that slept through the replacement of every authority has nobody to ask. The last layer now dials absent intake nodes,
  but only in a network that has had that many replacements.
- *A retired authority would hear of it, and stop.* It does if it is given the file. Otherwise the others hang up on it first, and it runs on unheard.
- *A successor's first opinion could wait for the next edition.* It changes no view, so it waited up to five minutes, and `wick network status` would have called it silent. It now makes an edition.
