# Room: what waits when memory or the spool is short

**The problem.** 817f1e4 refused things after the fact, by one rule for all of them, and so refused the very work that
would have ended a shortage. Testing from the outside found four ways to stall for good, restarts included.

- The newsroom frees an upload's bytes only in whole parts, and a spent budget refused the bytes that would finish one.
  533 sources that left did it at the default settings, and 96 honest ones did it with 8 MiB.
- A receipt is four bytes on a bulk stream, so it was refused too. The step that writes it is the one that releases the document.
- At twice its cap the spool took only writes that delete. Signing in, the audit line and the start of a deletion are not such writes.
- The budget counted streams alone. etcd's index of keys, our watch's copy of those keys, and the desk's index grew without it.

**The rule now.** Hold a source back before its bytes are acknowledged, and never refuse what follows from bytes already
taken. [services.md](../docs/services.md) has the levels. These are the choices behind them.

## Saved bytes leave memory

Bytes are in the spool before they are acknowledged, so the copy in memory is only a cache. It is dropped when memory is short,
when the source is silent for 30 s, and at a takeover. After that no byte that waits for an application can keep another out of memory.

Two other designs were weighed, and neither was built.

- *Drop whole sessions from memory, and load them again when needed.* An editor's open page looks at its session every second,
  and a waiting source asks every few. Each would load a whole window.
- *Have the newsroom turn every arrival into records at once.* That mends the tip line and no other service, and the records would
  need a flow control of their own. We do it only where there is no archive, since there the records are the document's home.

Bytes that were dropped are read back each time they are needed, and not cached again. That reads 114 KB for each packet of a piece
that is being resent, but memory can then only shrink, and there is no policy to get wrong.

## Windows are granted

Refusing bytes that have crossed the network wastes them, and spreads memory thinly over pieces that never complete. Now a source's report
says how much it has written, and the intake opens the window only as far as it has set memory aside. A grant comes back as soon as its bytes
are in order. The first 256 KiB need no grant while there is room, or every short write would cost a round trip more.

A window must be able to close again, since a source that has left cannot keep its grant. So the newest report may lower the limit.

When the pool is short, sessions take turns. The least portion decides how many upload at once:

| least portion | 96 uploads of 1 MB, with 8 MiB | the rush |
| --- | --- | --- |
| 512 KiB | 133 s | 1,500 at once saturated nine relays; 658 MB and 148 receipts after 128 s, when we stopped it |
| 1 MiB (0c6c018) | 188 s | through fifteen relays, 749 MB and 311 receipts after 126 s |

These are single runs on a machine that was heavily loaded by other work, and the two rushes differ in their relays and in other changes too.
So they do not settle it. We kept 1 MiB because a document of that size then needs one turn, and its source stops waiting and asking. It
costs speed when the budget is tiny, and halves the number of idle sessions that it takes to delay an honest turn by 30 s, to 250 a node.

## The spool

A full spool can be full of unfinished parts: 8,000 of 256 KiB are exactly its default cap. So while it is full the mover takes them as they are.
Parts then vary in length, and a node that has lost a session without knowing it could overwrite one with another cut of the same bytes. A part's name
therefore holds its offset and its length.

Ending a session and deleting a conversation no longer wait for the archive. The rest of a document that was acknowledged in full becomes
records, and a note is left to move them, or to delete what the archive would not.

| one run each | 817f1e4 | now |
| --- | --- | --- |
| the spool after a document of 3 MB, with no archive | 6.3 MB | 3.3 MB |
| deleting 10,000, 20,000 and 40,000 notes | 3.2, 6.5, 21.6 s | 0.6, 1.1, 2.1 s |

## The rush

`make stampede`: 8,000 sources upload 1 MB each at once to three real desks with a bucket, and a quarter leave half way.

All of it ran on one machine of 32 cores, beside other heavy work, with no loss added. The times say more about that machine than about Wick.

| commit | left | receipts | failed | took | each node's peak, mapped files included |
| --- | --- | --- | --- | --- | --- |
| 0984c14 | 1,366 | 6,634 | 0 | 405 s | 1,352, 1,368 and 1,329 MiB |
| ab8891c, before its rebase | 2,000 | 6,000 | 0 | 165 s | 1,312, 1,237 and 1,372 MiB |

In the first a source left once half was *acknowledged*, and 634 of the 2,000 had their receipt before they noticed. Sources now leave once half
is *sent*, and the run fails unless all 2,000 do. The second had a quieter machine. It was fast enough for the spool's recent history to reach the cap several times,
so uploads waited for each compaction and then went on.

## What we got wrong

- **We lost a document.** A mover whose write to the archive returned late found its session without a head, and took the conversation for
  deleted. But a return leaves the old session just so, and the mover deleted what the new one now owned. That inference was old, and had been
  harmless only because such a document used to be given up. The check found it within minutes (seed 58). The mover is now told of a deletion (0984c14).
- **We thought that streams were most of the memory.** In the first rush a node had 163 MiB of streams and had reached 1,399 MiB, with a tenth of the
  bytes delivered. etcd keeps its last 2,000 entries in memory whatever their size, and under uploads each is a megabyte. We now trim them to 192 MiB.
- **Chat stopped short of its limit.** Near twice the cap a session may hold 4 KiB of chat, and we counted pieces that were still arriving. Short messages that
  have waited share one long piece, which could then never complete, though the newsroom would have filed it at once. Those pieces now count only when memory is short.
- A key costs etcd 197 bytes of memory (measured over 300,000), so the spool's cap in bytes never bounded it.

## What is left

- `wick_intake_buffered_bytes` now counts what streams hold anywhere. `buffered_memory_bytes` is what it used to mean.
- A node that starts reads up to 2,000 entries of its log into memory before we can trim them, and a leader keeps all of its log while it sends a
  follower the spool. Neither was measured under a rush.
- A waiting source asks again every round trip or two, which keeps it at the talking rate. It could wait more quietly.
- With no archive, a begun document is sure of only a quarter of the cap beyond it, shared with the others. Then it waits for a deletion.
- A session that fills its window and never says hello counts as an upload that stands still, so on an idle node a stranger can raise that alert.
- A bucket that says yes and keeps nothing still earns receipts. The probe shows it within a minute.
