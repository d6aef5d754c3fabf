# 626: a backup or a restore succeeded with a part that its spool could not open

**How it showed.** A backup had three documents that waited in their streams. The keys were revoked, the documents arrived, and a second backup was taken.
The first was then restored, with `take-over`, and a third backup went to the second's folder. It said that it held the whole newsroom. Restored to an empty bucket, it gave none of the three documents.
Nor did the second, restored onto the bucket that had survived. Both restores succeeded. With no revocation all was well.

**Cause.** After a revocation each copy of a spool draws its own key for the rest of an upload (642), and the part keeps its name. A copy took any part with a right checksum for the one that it needed.

**Fix.** Each part of a document that the spool needs is opened with that spool's keys. One that does not open is named as lost, with the way round: a new folder, or an empty bucket.

**Test.** `TestNoCopySucceedsWithAPartThatItsSpoolCannotOpen`, which fails without it. On the real programs that backup and both restores then failed, and named the three parts. Both ways round gave all three documents.

**Cost.** A backup, a restore and a move decrypt the documents' parts, which they already read, and hold their keys meanwhile. That was not measured. Backups to such a folder go on failing while the document is kept.

**Tried, and dropped.** Replacing the part. The folder's `spool.backup.kept-1` needs it as it is, and in a rehearsal so do the live desks.

**Found by** a tester of the fix for 642, by reading, and then shown on the real programs.

**Attacked** for false alarms, on the real programs, with two cells and three revocations. The documents were sealed ones: tiny, of one part exactly and a byte more, under way, resumed, left unfinished, cancelled, declined, deleted, and copied by a return.
Backups to reused and new folders, `restore --archive-only`, both runs of a move, restores to the surviving bucket and to an empty one, and a salvage of a sound disk named no part. After each whole restore the documents of eight conversations opened.
By reading, the check opens a part exactly as a download does. Unsealed documents, parts that were cut short by a full spool, and a salvage with losses were not run. The test fails without the fix.

## 2145: it came back

With the log, every copy began to replace such a part, and the test was turned round. By reading, that also let `restore --archive-only`, when it could not ask the desks, put an old backup's part over the live one in every archive.
A backup and that fallback now keep the part and name it, and the test has its first assertions again. Only `archive.Overrule` replaces one, for a spool that has just been restored or that the desks have just given.
