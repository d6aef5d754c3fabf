# One view for 80,000 connections, with keys for a day

## The problem

Three demands pull against each other. Every change goes to two connections of each of 40,000 sources, so
it must be small and rare. With the authorities down the network must run for a day, which at three-minute
epochs is 480 keys for each of 165 nodes: 2.5 MB, too much for a joining source. And no relay may show
different keys to different sources, so a majority must have signed every key that a source uses.

## Keys for a day

Only the last of these was built. The others' sizes are arithmetic.

| option | a joining source downloads | why not |
| --- | --- | --- |
| every key for the day | 2.5 MB | 100 GB for a warm-up |
| keys signed by their node alone | about 25 KB | a relay and a gateway can give each source its own key |
| a Merkle root for each node | 48 KB more, for the proofs | and as much again at each epoch |
| keys blinded from one public key | almost nothing | the one private key opens the past, so erasure means nothing |
| a signature for each future epoch | 15 KB | 480 signatures from each authority at each change |
| **one signature over a chain of hashes, a link for each epoch** | **14,483 bytes** | |

The chain costs 32 bytes while the authorities are up, and 32 more for each epoch that they have been down.
Its price is hashing the whole day at each signing: 4.7 ms with three-minute epochs (`BenchmarkSign`).

An opinion is written as its differences from that authority's last one, or from another authority's,
whichever is shorter. Ten crashes take 427 bytes, of which 357 are the three headers and signatures. Updates,
tallies, views and keys are shared within a process by hash, so each further source there spends 1.1 µs on an
update (`BenchmarkUpdate`).

## An authority with no disk

The plan was sequence numbers, and so a counter on disk, and so a guard against old disks. Ordering opinions
by their signed time needs none of that. What is worth remembering, the strikes, is in the opinions, which
gateways hold anyway and hand back. In simulation all three authorities restart at once and the view does not
change (`TestRestartsDoNotDisturbTheView`). What is forgotten is the list of generations that ended before a
node's latest. It matters only if two authorities forget within three key lifetimes.

## Wrong guesses

- **That only opinions of one epoch should be counted** (7f2b2eb). The honest two do not turn at the same
  instant. For that moment a liar and one of them are the majority, the liar has a veto, and every generation
  ends. An opinion that is out of step now votes on everything but keys (98160b2).
- **That a node without an agreed key needs no probes.** With one authority down since the last epoch and one
  voting against a silent relay, the relay's key lost its majority, probes stopped, and the third never
  reached a verdict: 3 runs in 40. Probes now keep the last key (7e3132e).
- **That two authorities must both convict a relay before it leaves.** That holds while the third's last opinion
  lists it. If the third has no vote, the first to convict ended the generation, the second never finished, and the
  strike had no majority. `TestVerdictsOnRealLinks` failed so in 5 runs of 120 on a busy machine, where it can
  stop an authority before that one's first opinion is out, and in 7 of 20 with that authority started late. The charge now
  comes first, and the vote once it has a majority: no failure in 120 and in 20, and an eviction takes 0.1 to 0.2 s longer
  (means of 20 simulated worlds for each of five stories). Taking one authority's word for a strike was not built: a liar
  could then turn every crash into a longer probation.
- **That a strike can be taken as soon as the view shows it.** Taking it wipes out the evidence. So a liar who gave
  every node 255 strikes and called it working turned one honest charge into a pardon by both, and the silent relay
  outstayed its limit in 20 worlds of 20 (`TestLiarWhoUpholdsEveryCharge`). A strike now waits for the generation to leave.
- **That every return can wait 0.75 s for companions.** On `last-relay`, that was most of the 0.85 s between the
  middle layer's one relay restarting and a source seeing it. A return to an empty layer is now as urgent as a
  departure.

## With real processes

150 relays, 12 gateways and three authorities on one busy 32-core machine, 10% loss a hop, three-minute epochs, no
traffic. One run each; times are to a source's view.

| event | seconds | updates |
| --- | --- | --- |
| `wick lab up` to a full view | 2.4 | |
| ten relays killed | 0.42 | 1 |
| ten relays paused | 2.45 | 2 |
| the same ten woken | 1.14 | 1 |
| a gateway paused, and woken, with one authority dead | 1.86, 0.93 | 1, 1 |
| all three authorities paused for 10 s | nobody evicted | |
| every process paused for 4 s | nobody evicted | |
