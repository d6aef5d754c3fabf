# A fourth look: folding, packing and the backup

Folding, packing, the whole-newsroom backup and the store's salvage were all added in one round, and each was tested mostly alone. So their code was
read for what happens where they meet, and the likeliest pairs were tried. Each fault below has a small test that failed before its mend.

## The table

*check* means that a trial of `make check` aims at the pair, and *test* that a Go test does. *run* is the run described below. *read* means that the code was read
and nothing was tried. A number is a fault that was found, and a dash that the pair was not looked at.

| under way | clean stop | kill | full disk | bad bit | old disk | older backup | dead or emptied archive | slip of the hand |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| an upload | check, run | check, run | check | check | read | check, run | check | **4**, **6** |
| a return | test, run | check, run | – | **1** | – | run | check | – |
| folding | test, run | check, run | read | test | read | run | check | **6** |
| packing | run | run | read | **1** | read | run | read | – |
| a deletion | run | check, run | test | read | – | run, **7** | check | read |
| expiry | read | read | – | – | – | read | test | read |
| a backup | read | **2** | **2** | **3** | – | run | **2**, **5** | test, **6** |
| a move | read | read | read | **3** | – | run | **5** | **4** |
| a takeover | test | check | – | check | check | check | – | – |
| an eviction | – | – | – | – | – | – | – | – |

The fault under 2 was shown with an archive that vanishes. A kill and a full disk leave the same files.

## What broke

1. **After a salvage, a sound conversation could be lost for good** (ff508c5). A session whose state is damaged becomes a tomb, and keeps that state. It was then packed.
   At its next load the damaged state was found first, so nobody looked in the vault: its records seemed gone, and the next packing wrote over them.
   And a session that had lost its tomb, or all its state, was said not to exist though every record was there. The tests of lost records had taken away only the newsroom's own.
2. **A backup that failed had already replaced the last good one** (78d1aa3). The spool was put in place before the archive was copied for the second time. What had been folded
   meanwhile was then in neither. The spool now waits under another name.
3. **A damaged part was backed up in silence, and for ever** (78d1aa3), since a part that a backup has is not copied again. Parts now end in a checksum, which needs no key.
   A copy leaves a bad one out, finishes the rest, and names it.
4. **`move` left the old archive valid** (78d1aa3). A desk that still had the old file would give receipts for documents there, in the place that the operator is told to empty.
   With the same archive in both files, it said to empty the only copy. It now takes the old mark away, and notices if that was the new one too.
5. **An archive that vanished during a copy passed for copied** (78d1aa3): every part seemed to have just been deleted, and so did the mark.
6. **Cells could have different archives, and nothing said so** (93b3e7d). The manual said that cells share "nothing else", and its recipe gave a lone desk's second cell a folder of its own.
   Each cell would show the other's history as lost, and the backup would call itself whole with only one's. Such a folder is now refused, and another bucket fails `/healthz`.
7. **A lost bundle of the audit log was not redacted when it came back** from a backup (524cfa7), until some other conversation was deleted.

## The run

One real desk with a folder, `fold_seconds = 1`, and 30 sources at a time that wrote, uploaded, ended and returned, for about two minutes on a busy machine. A third of the conversations were deleted.
Five backups went into one folder meanwhile, and the desk was killed once and stopped once. Then came a move, and three restores: an older backup onto the same folder,
a newer one after the older's conversations had been deleted, and one onto nothing. Each time every message and document that had been acknowledged before that backup was there
(41 to 88 conversations), what had been deleted before it was not, and six sources returned to their history. It ran once, after the first mends, and found nothing. All seven faults came from reading.

## The earlier reproductions

The original tests of the round's findings were run on 756ae74, changed only to compile and to follow the manual's new paths and commands. Of those on the manual, the flood,
salvage, restores, cells, seats, the broken link and the two storms, none failed. One gave no verdict: it gives a return up once a reply shows as saved, which no longer
happens before the return is over. A Go test of the same name covers that.

## What is left

These have since been mended, or are still so. [whole-backups](whole-backups.md) and [no-twins](no-twins.md) have the mends.

- *Mended:* a backup could not tell that a part was missing, rotten in its own folder, or in another cell's bucket; a damaged state outlived its conversation;
  a codename whose line a salvage had lost was called unknown while the catalogue was being read; and `move` saw only its own cell's desks running.
- A backup's folder keeps deleted parts, and a restore puts them back for good. No key to them is in the spool. Removing them takes a sweep of the archive against every head, which would be the first thing here to delete by inference.
- An ended conversation's head is the only key to its segments, and a vault has about a dozen heads. A salvage now mends one bad bit in a value. Worse damage on a lone desk still costs the dozen, and the salvage names only the vault.
- A restore rehearsed against the live bucket would expire and redact in it. Only the manual prevents that.
- The store's proof, links and cramped nodes were only read, and the pressure machine not at all. Of it, only the two reproductions on seats were run.

## A second look, after the mends

Someone else read the mends above, the overtaken return, the cramped node, the links and the overwriting, and the pressure machine with its evictions. Nothing was run under load.
No way to lose acknowledged bytes was found. Two faults were, each with a test that failed before its mend:

8. **Overwriting filled the holes that a short disk had been given back.** A file that took 16 KiB took 4 MiB afterwards. So a cramped node, erasing its own copy to make room, could fill its disk
   and never finish, and a replaced database could do the same beside a running etcd. Only stored blocks are now written.
9. **A database that etcd renamed while it was being linked got two links.** Neither would ever be its last, so it was never overwritten or removed. The window is one `fsync`.

These were left. Only the first was tried, and it has [since been mended](pressure.md#what-we-got-wrong).

- While strangers are rationed, an unused grant is never taken back, since those whom the ration holds back are in no queue. In the machine alone, one such grant kept a 1 MiB upload at its first 64 KiB for an hour,
  with nobody counted as held back. `docs/hostile.md` admits the delay. Taking the grant back would not do: it costs nothing to claim again.
- A cramped node counts its database's holes as room to be won. That has [since been mended](disks-lie.md#a-disk-that-only-gives-errors).
- *Mended:* a return counted as overtaken by when its hello was read, and not by when it was accepted; and `move` said to empty an archive in which it had left damaged parts.

The changed tests were read too. TestADocumentCrossesTheLogOnce fails for a document that is saved in its stream and again as records, with an archive or without (613,000 bytes, against a limit of 543,000).
It no longer sees the very same commit sent twice, even if every one were. TestALateJobDoesNotSealItsSuccessor still fails without its guard.
The check is looser in two places. It excuses an early reply that stays in a twin without looking that the desk shows it as failed. And since it waits up to two minutes for its 45 changes of keys, it no longer judges their rate.
