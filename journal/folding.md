# History leaves the spool

## The problem

Every message, its ID and its line of the audit log was a key of etcd, whose index is in memory: about 540 bytes a message, for good. At `newsday`'s load the line closed itself after 26 minutes.
A day is 37 million messages, 24 million audit lines and 170,000 documents, in 900,000 conversations. All figures here are from one shared machine of 32 cores, at a load of 100 to 300.

## Where it goes

Both designs were built behind one interface, and the second is 4032ad4: pebble on each node, safe at a majority, copied from a peer at the start.
They ran side by side on a tenth of `newsday`, with documents at the full rate, folding after 15 s, and a node wiped at 100 s. One run each; the writes are from `/proc`, 125 s in.

| | the bucket | pebble on each node |
| --- | --- | --- |
| written by one node | 461 to 483 MB | 848 to 859 MB |
| written by the bucket | 76 MB | |
| kept, of 65 MB | 76 MB, once | 83 MB, three times |
| the intake's cores, the bucket's included | 1.19 | 1.22 |
| a node's memory | 318 MiB | 350 MiB |
| reply p99 | 1.97 s | 1.96 s |
| the wiped node must copy | nothing | 79 MB, in 5.6 s |
| added to the program | | 12 MB, and 18 modules |

Sources cannot tell them apart. But pebble, on its default settings, wrote each byte about six times, and 3 MB/s is much of the 8 that a node may write. Tuning would lower that. It would not change that a wiped node copies 80 GB for each day of history,
or that deletion on a node that was down, repair, and reading from another cell were all still to build. **The bucket won.** What pebble would have given is a cluster with no bucket. That keeps all in the spool, as before, and fills it in half an hour of a full line.

The bucket had only ever met a fake. Against Ceph 16.2's gateway on loopback, `TestABucketKeepsAConversationAndGetsBackWhatItLost -bucket URL` passed at the first try, with a listing of over 1,000 objects.

## How a conversation is kept

These were weighed on paper, and only the last of each was built.

| question | options | why |
| --- | --- | --- |
| the newest entries | a key each, merged later; in the head; **an open page that is rewritten** | A key each is four operations a message. The head is rewritten at every acknowledgement and sent to every node's catalogue, and one bad bit there would take the messages too. |
| what shares an object | many conversations; **one** | Shared objects are fewer, but deleting then frees nothing until they are compacted. |
| when to fold | on a minute's quiet; at 32 entries; **at 20 minutes, or 64 KiB** | Quiet would make some 150 objects a second, and age about 25. A count alone takes over an hour to level off. |
| times of day | rewrite every segment a day later; **mask them under a key that moves on daily** | Blurring becomes one write of the head, and reaches the bucket's old copies. |
| a document's record | in the segment; **in the spool** | Deleting one then needs no archive, and a segment never changes. |
| IDs of old replies | forget them; fetch them; **16 bytes each, in the spool** | A retry stays safe for ever, with the archive down too. It is about half of what an ended conversation keeps. |

## What was wrong at first

- **Folding was not enough.** An ended conversation still had a head, a tomb, a line and often a record of IDs. With a day loaded, 3.2 million keys, a node took 113 s to start and refused its first source as full.
  So ended sessions now share keys, a dozen to one, in ranges that split (`internal/service/store/vault`), and lines share 65,536. The same day is a database of 714 MB, and the node was ready in 6.4 s, at a load of 200. After later restarts it took a reply in 2.3, 2.2, 2.8 s, where 3 were wanted.
  Its heap and stacks took 500 to 630 MiB, and the whole process 1,950 at the peak of its first run. The price is that one bad bit on a lone node costs a dozen conversations, so packing starts only at 100,000 keys.
- **A return waited for the archive.** That looked like time, and not a wrong answer. But most returns are to folded history, and the check found one standing still for 99 s. It now goes on after 5 to 10 s.
  A first notice of a gap, sent as a reply, would have shifted every later number, so that the source took sound messages for lost. A gap is now a frame that carries the counts.
- **Missing is not always lost.** An empty bucket, or a disk that is not mounted, says of everything that it is not there. So the archive has a mark, and without it counts as down. For the same reason a reply is never folded before its source has saved it.
- **Ended sessions were folded at once.** Those are the sources most likely to come back within minutes, so they wait like the rest.

## What it leaves

- The spool still grows, by 0.8 KB a conversation. On its default cap that is between two and three days of a full line.
- A deletion has every bundle of the audit log read again, once or twice, on one node. With `keep_days` on a full line that never stops. This was not measured.
- Blurring unpacks each conversation and packs it again, so a full day's rewrites some 16 GB of vaults, over an hour or two. That is an estimate.
- A folded audit line that has lost its time still lies among its neighbours.
- The head of an ended conversation has the only key to its segments.
