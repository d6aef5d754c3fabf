# 642: a rehearsal after a revocation spoilt a live document

**How it showed.** A backup was taken while a document's bytes waited in the spool. The document then got its receipt, and the keys were revoked. The backup was restored on the live bucket, as a rehearsal.
When the live desk ran again, the document could not be opened.

**Cause.** After a revocation the rest of an upload gets a new, random key. The restored desk drew one that the live desk never had, and put its part in the place of the live one.
A cluster without the tenancy was kept from deleting, but not from replacing.

**Fix.** Before it puts a part that may be under such a key, a desk reads what is there. If that is something else and the tenancy is another cluster's, it waits for `take-over`, and `/healthz` says so.

**Test.** `TestARehearsalAfterARevocationSpoilsNoLiveDocument`, whose two cases fail without it. On the real programs the same rehearsal wrote nothing over the document, and the live desk still opened it.

**Cost.** One more read of the archive for each part of an upload that a revocation has met, and for each that is moved from an ended session's records.
After a restore in earnest, such an upload is finished only after `take-over`.

**Its limit,** by reading: the read and the write are two requests. A rehearsal that runs beside the live desks could still pass between them, if both move the same part in the same instant.

**Found by** a tester of the operator's tools, by reading, and then shown on the real programs.

**Attacked** on the real programs, with three desks restored in earnest from a backup that had whole documents waiting, and no `take-over`. After a revocation `/healthz` failed, as the cost says, but those documents could be opened, new ones arrived, and a backup was whole. `take-over` cleared it within 10 s.
With no revocation it held parts back too, which is 643. One run of the record with a restore kept every promise. The test fails without the fix.
By reading, a segment of history cannot be spoilt so, since its number depends on its key. That reading found 644.

**The limit is gone.** A cluster without the tenancy no longer looks and then writes. It puts no such part at all, and those bytes wait in its spool for `take-over`. The test is `TestARehearsalAfterARevocationPutsNoPartThatTheLiveDesksHaveYetToPut`. A write on condition of absence was the other way, but not every store has one, and it would still let a rehearsal's part stand in a backup's folder.
