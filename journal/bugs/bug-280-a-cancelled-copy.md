# 280: a cancelled copy made up for a lost document

**How it showed.** By reading, and then in a test of `missing` alone: a source who chose a lost document again, and cancelled it, was no longer told that the newsroom lacks it.

**Cause.** [275](bug-275-lost-and-hidden.md) left cancelled copies out in one of the two places that look for a second sending.

**Fix.** `repeats` leaves them out too, for a document that had its receipt. To do so for all was [281](bug-281-a-cancelled-document-called-undelivered.md).

**Test.** `TestACopyThatWasCancelledDoesNotMakeUpForALostDocument`.

**Cost.** None.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
