# 1932: a flood's documents keep their records in the spool after a purge

It is bounded: see [the mend](#the-mend). **Found by** the attack that was run for [465](bug-465-purged-and-still-listed.md).

**How it shows.** A purge set 3,087 conversations aside and freed their seats, but the spool did not shrink: 104 MiB before, and 139 MiB 80 s after. Some of that is revisions that were yet to be compacted, and the share was not measured.
The attack's empty documents had taken the spool from 29 MiB to 112, and its index from 8 MiB to 24, where that stayed.

**Cause.** [Setting aside](../setting-aside.md) folds a conversation's entries. A document's record can still change, so it is never folded. It takes about 400 bytes, and one packet offers several.

**The harm,** by reading. New uploads wait once the spool has `spool_mib`, so such records cannot take it to where newcomers are refused. But unanswered sources' documents then wait until an administrator deletes those conversations, or `keep_days` does. A purge used to do that.

**Size.** The marked test's 20 documents leave 7,701 bytes of records and 240 of the list of their IDs, beside a head of 237. That is 397 bytes a document.
A conversation may file 17,413 (`maxDocuments`), which would leave 6.9 MB. So by arithmetic about 310 conversations fill the default spool of 2 GiB, at one proof of work each.

The index is the shorter budget. The default 512 MiB has room for two million keys, so about 120 such conversations would have newcomers refused.

## The mend

The harm was that one proof of work could leave 17,413 records. Now, once the spool or its index is a quarter used, a stranger's session begins no upload after its 16th.
The rest wait, unacknowledged, as all new uploads do at a full spool, until an editor answers or there is room. A return lets in 16 more. Both ends are told: see [2205](bug-2205-what-seven-mends-left.md). It is one rule in package `pressure`, and stores nothing.

So a flood's documents keep a quarter, and then 16 records for each session. By arithmetic, the index then lasts for some 80,000 sessions. The half-hour's attack opens about 34,000, if it goes on as its first five minutes did.
A purge still frees none of these records. Only `keep_days` or an administrator does, as for the heads.

| what lost | why |
| --- | --- |
| The bound at all times | A real source with many single files would wait in an empty newsroom. |
| Declining the rest | The source would have to send each again by hand. |
| A bound in the conversation's step | The offers would be acknowledged and not filed, and nothing would wake the step when room came back. |

**Test.** `TestAFloodOfSmallDocumentsLeavesRoomForARealOne` failed before. It takes the place of the marked `TestSettingAsideFreesTheSpoolOfManySmallDocuments`, and asks less: that the records be few, and not gone.

## Why the records cannot simply be folded with the entries

An entry never changes, and names nothing else in the archive. A document's record has the only copy of its parts' name and key. Deleting the document erases that key, and a segment is not rewritten for that.
And the code below takes a missing record for a document that is lost, or that never was. This is from reading.

| Reader | What it would do without the record |
| --- | --- |
| `archive.Unnamed` | **A sweep removes the document's parts,** and so destroys an unread tip. |
| `archive.Needed` | A backup or a rehearsal passes although it lacks the parts. |
| `Step.Purge` | Deletion and expiry leave the parts in the archive. |
| `Step.extent`, `heedShreddings`, `archive.LaterDeletions` | A deletion's memo omits documents, and a restore brings back a deleted document. |
| `Step.mendDocuments` | A restore empties the list of IDs, and reports harm. |
| `findDocument`, `stateAt`, `framesOf`, `cancelRemains` | A returning source is shown gaps, and an offer that it repeats is filed twice. |
| `Step.SealRecords` | `seal-stored` succeeds, and leaves plain names. |
| `Newsroom.Document`, `logReader`, `documentsBefore`, `DeleteDocument` | Editors see the document as lost, and can neither open nor delete it. |
| `migrate`'s salvage | It misses parts that a box refers to. |

## Options

None of these was built.

| | against |
| --- | --- |
| Let a purge delete the documents, or the small ones | It destroys unread tips on a guess. |
| Cap an unanswered source's documents | It declines a real source's bundle, and a purge still frees nothing. |
| Pack a conversation's records into one, in the spool | Every reader changes just the same, and the keys, hashes and names stay. |
| Leave the records out of the spool's size | They would still take the disk and the index's memory. |
| Derive the parts' names and keys from the conversation's key | Deleting one document would no longer erase its key. Stored documents have random ones. |
| **Fold the records apart from the entries, and unfold them before any change** | It is the only one that meets both demands. It is one change to every reader above. |

## The design that lost

**The invariant:** a conversation gives the same answers, and names the same parts, whether or not its records are folded. If the archive does not answer, the answer is "unavailable", and never "lost".

1. **Fold only at rest:** the conversation is set aside, its session is over, and the archive has all its parts. The records and the list of IDs go in batches, as segments do: gather, put and read back, then list in the head and delete.
   The last step gives up if a record has changed. The batches go under the conversation's name, with a fresh key that only the head has.
2. **A reader looks in the spool, and then in the batches.** One function does that for downloads, logs and the memos after a restore. If the head has changed meanwhile, it looks again.
3. **A step that needs a record waits until all are unfolded:** a return, a document's deletion, a conversation's deletion by an editor, and `seal-stored`. Unfolding forgets the batches' key, so deleting a document erases its key as before.
   The batches stay in the archive until the conversation goes, since an earlier backup needs them. `mendDocuments` leaves folded records alone.
4. **Expiry does not unfold,** or an old flood would fill the spool again. It reads each batch, and leaves chores for its parts.
5. **Backups, rehearsals and the sweep read the batches,** so `Needed`, `LaterDeletions` and `Unnamed` take the archive. A sweep that cannot read a batch removes nothing.

Build 2 to 5 first. They change nothing until 1 is there.
Before that, give `TestATipIsDestroyedOnlyByAnEditorWhoWasShownIt` documents, sweeps, `seal-stored` and an archive that fails. Its tips are only messages, so it would pass a mend that destroyed documents.

**What it would cost,** for a conversation that is set aside. Its source's return, and its deletion, wait for the archive. A lost head or batch loses the keys of its documents, which today outlast both a head and a segment.
The documents that promise otherwise must change with it. The head still stays in the spool.
