# A restarted cell keeps its blocks

## The problem

[Disks that are all put back](bugs/bug-216-old-copies-of-a-session.md#disks-that-are-all-put-back) look like a restart, so 0c62ea1b had a wholly restarted cell drop every block.
All its sources then refill at once, and `blackout`'s p99 went from 9 s to between 33 and 40.

A power cut and a copy from a moment before leave the same bytes on the desks. So only someone outside can tell them apart, and only if it has heard of every reply before that reply could do anything.

## Who can be the witness

| | |
| --- | --- |
| the machine's memory, in a folder under `/run` | Tried as a patch, and it passed `small-blackout`. It is gone after a power cut or one reboot, and can be put back with a virtual machine. |
| the authorities, by a revision in each heartbeat | On paper. It misses the last half second, and all that a cell spends while it is cut off from them. The model's `BUG_WATERMARK_LAGS` is this design, and spends a block twice. |
| the authorities, asked before each reply | On paper. It is exact, but adds a round trip to every reply, and no reply leaves without a majority. |
| a lease: spend only so many blocks of a session beyond what the authorities have heard, and discard that many at a start | On paper. Bursts and downloads would wait for heartbeats, and a cell that hears no majority would stop, or break its lease unseen. |
| the relays' replay tags alone | On paper. No block would open twice, but it would be sent twice, and a quiet source would not learn that old disks lack its session. |
| **each block's own first relay** | Built (9158cfe3). |

The first relay is the one party that must hear of a reply anyway, so telling it costs no wait. And its memory lasts just as long as it is needed: when it restarts, the blocks that begin there die.
It needs no disk, no majority and no agreement. [sessions.md](../docs/sessions.md#a-restart-of-the-whole-cell) has the rules, and says exactly what is promised.

## The model, first

`model/watermark.pml` has two relays with a block each, three restarts, and two copies of the disks that are taken at any moment and put back in any order. It passes, in 1.4 million states, and also shows that power cuts alone cost no block.
With three blocks and both relays failing it passed too, in 11 million. Seven planted bugs each spend a block twice. Two of them were first drafts of the design:

- **A revision names no history.** A spool that has gone back gives the same numbers to other commits, and a later copy of the first history then passes. So a watermark names its tenure. The fence would have done as the count, but it is deleted when its tenure ends.
- **A relay that keeps only a node's last watermark forgets the evidence.** The cell drops its shelves, sends new watermarks, and restarts: the old bequests are still in the spool, and an old shelf would serve them.
  To record the verdict in the spool would need all nodes to agree on it. A relay instead keeps every tenure's until its blocks have expired. The price is that a cell drops its blocks at each restart for three key lifetimes after a restore.

That second bug was at first not caught, since the model had no other session to send the new watermark.

## Telling the sources

A flag in the report would have been a new version of the views, for which authorities must sign twice. A new era would have failed sessions that were closing. The shelf's name instead takes the place of part of the contact's nonce,
which earlier programs pass over. An earlier source refills as before, and an earlier cell gives no name, so its sources do too. A name, unlike a flag, is also right for a source that missed a view.

A node keeps out of the view until its shelf is open, so that its keys and its name come together. The witness takes 0.09 to 0.15 s of a start, at full size.

A power cut takes the shelf's last 30 s. So a source whose stock is newer than that gives first aid, as it did at 2100203.

## Limits

- One relay of the first layer that lies, or is listed and does not answer, has the cell drop its blocks. To drop only the blocks that begin there, a row would have to say which start it is from.
- Shelves that are put back by hours, beside a spool that is not, keep their names. Quiet sessions are then dry until their next probes.
- So they are if the authorities put off a node's report, as they do after three changes in ten seconds, and list it with its old name.
