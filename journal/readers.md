# Readers

## The problem

The only user of Wick in a building is the source. A crowd needs sessions that look like quiet sources and cost next to nothing: `crowd` has 80,000 on a node, and 120,000 when one dies.
A quiet source took 32 KB, a seat, a row on every shelf, and commits at its opening, each hour and whenever relays leave. Readers do no work to exist, so whatever one can make a node save or keep, a flood can too.

## What a reader is made of

A gateway sees more than a rate. It sees the bursts of an opening, the replies that follow lost relays and new keys, how many stubs it is handed after a restart, and which of its keys each reply needs.

| option | why, or why not |
| --- | --- |
| cover alone, with no session | It is sent nothing. One opening, or one change of keys, tells it apart. |
| an ordinary session with a capacity of 16 | It refills at other moments, and in fewer packets. The attack's control: AUC 0.9 after one loss of relays. |
| a small state machine of its own, which imitates a source | A few hundred bytes, but a second copy of every rule of the supply, which would drift. |
| **the same two state machines, counting a whole stock and keeping almost none** | Built. A change to a source's policy changes readers with it. |

A reader also says hello on a stream and is answered, since a newsroom's sources do. Without that, its opening gives it away (AUC 0.9).

## Whose blocks answer it

The intake spent its oldest blocks first. After a change of keys, or a gateway's restart, a source's replies then need the gateway's earlier key, and those of a reader with only new blocks never do: AUC 1.0.

| option | why, or why not |
| --- | --- |
| keep all 64, in memory or on the shelf | 1.7 GB on a node, or a flood that writes to three disks. |
| keep a pair in every eight | It works until the node dies. Each death or upgrade would unmask that node's readers. |
| the reader keeps its old blocks, and hands a few over with each supply | Worked out on paper. If each is handed over once, an opening or first aid uses them all up. If again, a new owner may spend one twice. And it costs a reader 14 KB. |
| **answer a quiet source's supplies on its newest blocks too** | Built. No source's message is affected, and the snapshot goes on the blocks that are likeliest to work. |

That had two side effects. The snapshot no longer rides on blocks that are about to be pushed out, so four supplies of 16 would leave a new stock at 56, which a source overlooks. While it replaces old blocks it now goes on to the full stock,
for one more supply and commit an hour. And a source timed a supply by finding its last block in a snapshot, which is now spent; it looks for the first too.

## A node's death

| option | why, or why not |
| --- | --- |
| save the keys at opening and each hour | 240,000 more keys in a cell, commits that a flood can ask for, and a takeover that loads them. |
| keep nothing, and open again | 40,000 openings at once, and each unmasks its reader (the control: AUC 1.0). |
| a ticket that the service seals | It needs a new field in the welcome and in each change of keys, and one more key to revoke. |
| **a ticket that the reader seals to the handshake key, and its last snapshot, in every packet** | Built. The handshake is unchanged. Taking a reader up costs one X25519, at its next probe. |

So the node's table is only a cache, and a full one need refuse nobody. The ticket takes room, so a reader sends only the newest eight blocks of a supply, and counts the rest. It sends no block twice, which keeps promise 2 with no fence.
It still makes them all, so that its packets leave no sooner than a source's and it has as many stubs.

## Becoming a source

A codename chooses three gateways so that trying again shows an address to no more. A reader has no codename, and the link may not change, so the gateways must be the device's. They come from a key that the app keeps,
and a reader with none is refused: drawing afresh at each start would sooner or later give a conversation a hostile gateway. The conversation's folder adopts them. Its cell stays the codename's, since no link shows a cell.

The source is a new session. Turning the reader's into one would save a round trip, but the reader is in the wrong cell and shard for a codename, has paid for no seat, and its keys have no forward secrecy.

## Measured

Parts of `crowd`, on one cell and 30 relays, on a shared Xeon. In each an intake node and a gateway died, no reader ended, and every promise held.

| readers | threads | openings a second | gateways | sources' p99 | their openings' p99 | a node's MiB | a gateway's MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24,000 | 7 | 310 | 12 | **1.94 s** | 5.4 s | 263 | 213 |
| 48,000 | 7 | 500 | 7 | 12.6 s | 46 s | 494 | 370 |
| 9,600 | 2 | 100 | 12 | 3.8 s | 11 s | 349 | 165 |
| the same again | 2 | 100 | 12 | 6.0 s | 19 s | 339 | 165 |

Only the first met every limit. The other three were of a later commit, on a machine with a load of 50 to 160. In the two that we looked into, the threads were full from the first seconds, and the warm-up's backlog lasted into the run or through it.
Even the first filled its threads while readers opened, which comes to some 20 ms for an opening, in all processes together. Once they were open it took 2 cores, and 3.3 in the surge and the deaths, with 3% more packets.
**So openings, and not quiet readers, are what a crowd must be sized for.** We did not profile them.

## What it does not buy

Looking like a source means refilling like one. When a fifth of a layer leaves, every reader is sent two replies; when half does, every reader gives first aid. A network must be sized for that.
