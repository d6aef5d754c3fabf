# A lost desk returns, or a whole cell starts

## Healing was a second outage

In `site-lost` at a fifth of its size, four openings in ten took 20 to 45 s once the site was back, with processors to spare.
A shelf caught up only when its node started, and this node had only been cut off. It was handed its shards at once, and fetched each session's row from another city, one at a time, under a lock on the whole shard.
Each fetch also gave up its slower call, and so paid for a handshake. A shard admits nobody until it is loaded.

| option | |
| --- | --- |
| Fetch a shard's rows together as it is gained. | On paper. It moves a third as much, but each shard waits a second for 13 MB, and the other rows stay stale for the next fault. |
| **Catch up first, and take no shard until then.** | Chosen. The other two carry the load for up to a minute more. A shard with no owner is still taken at once. |
| **A lock for each session, and four loads at a time.** | Also built, for the supplies of an owner's last moments, which only another node may have. |

With both, the slowest opening took 13.8 s, during the cut, and the p99 12.5 against a limit of 12. Replies had a p99 of 3.9 s (one run, seed 101, 8,000 sessions; the lost desk led). The two were not measured apart.

In that run the election took 1.1 s. Each survivor had 0.1 s to stand alone, and an election between them takes 0.16. They now have 0.25. In 24 trials of each, the slowest took 1.33 and 0.65 s from the fault, and the medians were alike. That is weak evidence.
A later run (seed 105, with other changes too) took over 0.5 s after it missed the leader, and had p99s of 3.9 s for replies and 9.1 for openings.

## The manual's steps for a lost site did not work

They replaced the desk, the authority and the rest in turn. But `install.sh` stops at the first dead host, `init` refuses a list with a new authority, and `replace` had no root with which to certify a desk.
It now takes one, all is replaced at once, and `TestALostSiteIsReplaced` follows those steps.

## A start still takes too long for `blackout`

It needs about 2 s. These are one node's times on a made-up spool like a full line's, with 400,000 keys in 760,000 records.

| | reading the disk, s | etcd, s | threads |
| --- | --- | --- | --- |
| before | 1.03 | 2.76 | 7 |
| **the cores read ahead while one joins their results** | **0.46** | 2.63 | 7 |
| and huge pages for the heap | 0.42 | 2.28 | 7 |
| or four times the garbage | 0.45 | 2.62 | 7 |
| a cache for etcd's index of 100, 1,000 or 100,000 keys | | 2.94, 3.00, 3.05, against 3.12 | 2 |

Only the first was kept. Huge pages that are asked for in advance stay for good, and what that does to a node's memory was not measured.

Of etcd's time, 0.4 s is its log, and 2 s is one thread that builds the index, at 2.7 µs a record. It offers no way to be given an index.
What is left is fewer records. A session has seven keys, and history is a third of the records or more. A compaction three times as quick might save 0.5 s, but one like it has held commits up in a surge, and it was not tried.
Reaching 2 s needs about half as many keys, or another engine.

## Proofs

Each node's proof made both witnesses go through their whole copies, if a compaction had come between. On a busy cell that was three passes a period for each node, and 8% of its processor time.
A witness now makes its own proof from the same pass. In two small runs of `site-lost`, a surviving node spent 4.6% on such passes before, and 3.0 and 3.7% after. It was not measured at full size.
