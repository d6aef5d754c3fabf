# A restarted relay, with no majority of authorities

## The problem

Promise 5 asks for one live relay in each layer, and nothing of the authorities. But a relay's keys live only in memory, so a restart
makes new ones, and only the authorities could vouch for them. In `no-quorum`, at 817f1e4, replies resumed after 91 s: when the authorities came back.

Two things must not be given up for it. No packet may pass twice under one key, whatever disk the relay comes back on. And all
sources must use the same key, or the key itself tells a relay whose packet it has.

## Options

Only the last was built. The others fell on paper.

- **Keep the keys and the replay tags on disk.** An old disk has the keys without the newer tags, and no node can tell that its disk is old.
- **Keep the keys, and put the time of making in each hop's header.** A restarted relay refuses what is older than its start. But the time
  is the same at every hop, so it links them; and replays now rest on a clock.
- **Spare keys, vouched for beforehand, each tied to a time of starting.** This was the expected answer. The spares must be on disk, so a seized
  disk holds future keys and a wiped one holds none. An old disk and a clock that is set back use a spare twice. And someone must still say
  *which* spare is in use, so a relay can name one to one gateway and another to the next. It keeps the hard part, and adds secrets on disk.
- **The relay's own signature.** Fresh keys in memory solve replays outright. But one gateway and one relay could then hand a chosen source
  a key of its own, at any time: a source cannot tell for 12 minutes that the authorities are away.
- **That, and the surviving authority's.** It is small, and fails when all three are down.
- **That, if both of the source's gateways show it.** A source with one gateway down would stall, and one dishonest gateway would have a veto.
- **That, countersigned by most gateways.** The proof is the same for every source, and either link can bring it. This was chosen.

So the question was never how to keep keys. It was who else can say, once and for everyone, which keys a node has.

## What it took

- **The view must come from somewhere too.** A restarted node has no roster. It dials the gateways of the network file, and a restarted gateway is
  dialled by everyone else. Nothing is cached on disk, so an empty disk is as good as any.
- **A majority is not enough.** A relay shows one key to three gateways of six and another to two. The sixth is dishonest, keeps its signature back, and
  completes the first for its own sources alone. So a gateway joins in once half of a majority has signed. Without that rule
  `TestARelayAndAGatewayCannotGiveSourcesDifferentKeys` fails.
- **The authority that is left kept probing the dead keys,** and would have charged every restarted relay with silence. It now pardons a node whose
  generation is not the one in the view.
- **Relays pass on certified notices.** At first only gateways did. When all of them restarted they forgot the relays that had returned; two tests caught it.
- **The first version had intake nodes dial the gateways,** like everyone else. The lab's first run reported promise 6 broken, 18 times: an intake must have
  no connection with the sources' side. Now the last layer dials the intake, and carries its notice.

## How quickly a node is back

Three real authorities, one relay a layer and four gateways, in one process on a very busy machine. Nodes were down for 5 s. Seconds from the start, in nine restarts:

| | with a majority | with none |
| --- | --- | --- |
| a connected source has the relay's new key | 0.18 to 0.23 | 0.16 to 0.33 |
| all gateways restart: a new connection sees all four listed | 0.03 to 0.81, median 0.09 | 0.07 to 3.2, median 0.12 |
| the same: a source that was connected has both mailboxes again | 0.9 to 2.9 | 0.8 to 3.2 |

Of a relay's 0.2 s, 0.15 is the wait for more returns to share the edition. A source's time after the gateways' restart is its own pause between dials.
So the directory has no wait left that is worth removing. I guessed that it had one: a restarted gateway whose first edition does not list it waits 0.75 s for the next.
Publishing that at once (9a7370f) gave 0.9 to 2.9 s against 0.7 to 2.6 without, and it was taken out.

## The scenario

Every run of `no-quorum` at full size, on one shared machine of 32 cores. The limit on the p99 is 15 s. No promise was broken in any.

| code | seed | resume p99, s | a reply's mean transit, s (1.5 unloaded) | dropped by overload |
| --- | --- | --- | --- | --- |
| f3a1acc, less the sessions' changes of f356dc6 | 7311, 7312 | **17.9**, 14.9 | 2.2, 2.3 | 6,260, 4,788 |
| with those changes | 7321, 7322, 7323 | **20.1**, **17.4**, **17.4** | 2.7, 2.8, 2.5 | 9,485, 4,370, 5,857 |
| c45a613 | 7351, 7352, 7353 | 9.9, 7.0, 7.3 | 1.6, 1.5, 1.7 | 762, 0, 0 |

Nothing was mended between the last two lines. The first five ran side by side, at a load average over 300, and replies took 4 to 5 s even in the warm-up,
before any fault. The last three were staggered, at a lower load. So the limit is met when the machine keeps up, and missed when it does not: the return of
a layer has all 4,000 sources supply at once.

At a quarter of the size, with all three authorities down, the layer wiped, and then every gateway and an intake node restarted, the p99 was 9.4 s.

## What is left

Nobody is evicted while there is no majority. Gateways could be allowed to say that a relay is dead, but then most of them could leave only their
accomplices in the view, and choose every path. With nine relays of ten dead for good and one back, at a quarter of the scenario's size, replies resumed with a p99 of 103 s,
much of it after the authorities had returned, at 85 s.
