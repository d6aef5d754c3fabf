# A card in memory, and a sketch on disk

## The problem

A day of a full line is 37 million messages in 900,000 conversations. Every node kept 1,500 bytes of each conversation in memory, which is 1.3 GB, and rebuilt that at each start by
stemming every message there was, at 4 MB/s: half an hour. Reading the code showed worse. The heads were read first and watched afterwards, and the store keeps its history for
seconds, so a long enough reading could never have ended. Nothing told an editor that a search was behind. One stranger's 42 MB hid a saved tip for 109 s.

## The inbox

A node now keeps a card of 80 bytes for each conversation, in three trees: about 130 bytes in all. A card has no words. A page reads its 50 heads from the node's own
copy, after one read by a majority. Labels, readers and the rest are one shared value, since few combinations are in use, and a count is a sum over those. The newsroom's own four tables of all
conversations went too. Changes are collected while the heads are read, and until that is done every list says that it is incomplete.

There is one list in place of a tree for each view, editor and label, so a view with few members passes over all 900,000. I guessed 30 ms. It took 200 to 300 at the median, in misses of the cache, and was
mended by keeping the filing beside the pointer (d7b5f50). Maps would move a card faster than trees, which take 0.05 of `newsday`'s cores; they would cost about 45 MB more, and were not tried.

## Search

| option | against it, for a day |
| --- | --- |
| an inverted index on each node | A second store to encrypt, to catch up and to erase from, which grows with what strangers write. Not built. |
| the old filters of 512 bytes, in memory | 460 MB, and with 500 words in each they let through one conversation in 35: 25,000 reads of the archive. |
| a filter in the head, made once at folding | 1.8 GB more in the spool, which every start reads. Not built. |
| a filter in each segment | A search would fetch them all. Not built. |
| a file on each node, sketched whole once a conversation is quiet (302172f) | By then most of it is folded, so three nodes read the archive, and so does a search of those who are talking. |
| the same, extended every five minutes (f05cd7f) | Each node does the work. |

We kept the last. The aim had been to index a message once and not three times, but that was the wrong cost: without stemming it is 68 MB/s, and sharing the result would cost more than making it.
The file is only a cache. A sketch says how many entries it covers, and a search reads the rest, so a sketch that is late, torn or missing costs time and never an answer. Its key changes
at a restore. It is overwritten when its conversation or a document is deleted.

**Stemming in five languages went** ([stems](stems.md)). Plurals in `s` and `es`, and the Arabic article, are ten lines. What is lost is that `bribe` found "bribing", and all of Russian's endings; `brib*` finds
them, with no help from the sketches. My first version still took 4.8 s over the stranger's 4 MB: one Arabic character comes apart into a phrase of 33 bytes. A table of characters took that to under 0.1 s.
After 42 MB of the dearest text that is left, a search found the newest tip, and for an older one said that it had not finished.

## Measured

A benchmark, since replaced by `wick-lab run --day`, loaded a lone node's spool, and ran the real desk on it with its default settings: on four cores of a machine whose load was 60 to 290 on 32. The bucket is a stand-in that shares those
conditions. Only one source is connected, so **this is not `newsday` on a day-old cell, which was not run**. Each run has three restarts.

| | wanted | with packing (7a051b5) | d7b5f50, at a higher load |
| --- | --- | --- | --- |
| from the start to a reply being taken, s | 3 | 2.3, 2.2, 2.8 | **3.8**, 3.0, 3.0 |
| to a whole inbox, s | | 13, 12, 17 | 24, 18, 20 |
| the most resident, MiB | 1,536 | 787, 803, 806 | 808, 804, 799 |
| the inbox's first page, the longest of 21, ms | 200 | 10, 11, 12 | 16, 10, 13 |
| an empty view, likewise | 200 | **230, 245, 632** | 99, 79, 75 |
| a search for a common word, ms | 2,000 | 24, 29, 70 | 55, 35, 21 |
| the first page for two rare words, ms | 2,000 | 1,503, 1,505, 1,513 | 1,504, 1,503, 1,506 |
| pages of about 1.5 s to find the oldest conversation | | 6, 8, 21 | 16, 11, 8 |

A search's first page comes in 1.5 s, but it does not reach the bottom of a day: a word that only the oldest conversation has takes several pages. The time goes to the 1.3% of
conversations that their sketches let through, which are the long ones. Larger sketches for those would mend it, and were not built.

The first run (f9d57ed) had each ended conversation in keys of its own. The node took 113 s to start, at a load of 300, and then refused its first source as full. Packing them mended that.
The first start after loading still peaks at 1.9 GiB, before any sketching, probably in replaying the loader's log. A node with no sketches took 20 minutes to make them.

In full-size `newsday`, one run each, watching heads and indexing took 0.38 cores before and about 0.09 after. The API's handler stayed at 0.10, of which the newsroom's own step and call are nearly half.
The profile's "HTTP/1" is etcd's transport, and not the desk's.

## In the lab

`wick-lab run SCENARIO --day 900000` loads a cell with 37 million messages and their sketches, and runs a scenario on it. It has no old documents or audit log.
These runs were `smoke` for 70 s, with 100 sessions, on disks in memory, and so **none is `newsday`**. All shared their cores with much else. The second was starved for minutes, and the third, on six cores, during its restarts.

| | wanted | one node | three nodes | three, at 92bd7d2 |
| --- | --- | --- | --- | --- |
| loading, s | | 137 | 252 | 250 |
| a page of the inbox, median and longest, ms | 200 | 6, 163 | **632, 7,561** | 11, 162 |
| a search's first page, s | 2 | 0.05, 1.5, 1.5 | **3.4** | 0.06, 1.5, 1.5 |
| serving sessions after a stop, and after a kill, s | 3 | 1.9, 2.6 | **37, 17** | **18, 29** |
| to a whole inbox, likewise | | 12, 12 | over 60, 29 | over 60, over 60 |
| the most resident, MiB | 1,536 | 1,165 | 1,151 | 1,255 |

Load may not explain it all: in three of the four restarts into a running cell, the proof alone took 8 s, against under 0.2 when all three nodes start together.

When they were not starved, the three nodes took about **4 s** to open their spools: 2 to read the disk, and 2 in etcd. The first start's 1.9 GiB did not come again, now that the loader writes 100 KiB at a time, as a busy node does,
and not 400. What is left of that peak is the database itself, 716 MiB, which is mapped while etcd starts. A day adds about 225 MB to the live heap: 125 of cards, 42 for the sketches and 30 of etcd's index.
A list of arrivals for other cells took 14, and a lone cell no longer keeps it.

## Deleted text in memory

Five minutes after ten conversations were deleted from an idle desk, the tips of eight were still in its memory, as garbage. With `GODEBUG=clobberfree=1` no tip was left after 75 s, and no reply after 150.
That took about 2% of the intake's CPU in `newsday` at a fifth of its size. The desk's unit sets it, and the lab does not. It is a debugging setting, which Go does not promise to keep.

## Two tests under the race detector

On the overloaded machine two tests failed, at 6dc7c98 too, and both were right. A cell that took over two seconds to answer was passed over as silent, so a reminder went out twice. And a guess that waited
too long for its turn got a 503, which tells that its name exists. Reminders now wait ten seconds for every cell, and such a guess fails as any other does.

## What was not removed

Reminders that go out once for all cells (60 lines), `survey` (170) and the notice that another editor is answering were weighed and kept: each is something that a newsroom uses.
