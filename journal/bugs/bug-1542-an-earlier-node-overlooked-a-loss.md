# 1542: an earlier node called a session wholly delivered that had lost a reply

**Found by** the test of the fixes to the library.

**How it showed.** A session closed with a reply undelivered, and retired. A node of 34c37f7a then gave no `Reason` for it, and nil from `End`.

**Cause.** The fix of [1243](bug-1243-an-undelivered-reply-turned-saved.md) put the cuts after the tomb's mark of a loss. That release sees the mark only in a tomb of two bytes.

**Fix.** Such a tomb is written with the cause of an abort. No real abort has both the mark and cuts, so this release reads it as the close that it was.

**Test.** `TestATombTellsEveryReleaseOfALoss`, `TestAnAbortThatAnEarlierReleaseStoredStaysOne`.

**Cost.** An earlier node calls that session `Failed`, with the reason "aborted", where it would have said `Ended`, with another reason. Its `End` fails, and its `Delivery` says *failed*, as before.

| not taken, and not built | why |
| --- | --- |
| two bytes, with no cuts | every saved message of that session would turn *failed* at its retirement, on this release too, and for good |
| the cuts under another key | an earlier node that deletes the records would leave that key, or take it for a damaged state |
| a level of the spool | every operator would have an upgrade to finish, and until then it is the first option |
