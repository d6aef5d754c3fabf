# Bug 1074: a closed document makes searches miss

**Found by** the outside test of sealing.

**How it showed.** 38 of 4,152 searches missed a word, and called themselves complete.

**The cause.** A log's documents come with no text, which was compared with that of the closed entry. So each new entry looked like another history, and the conversation was emptied and fetched again.

**The fix.** Those documents are compared without their text. A list waits for the fetches that are under way, and a search counts any row that lacks entries as a gap.

**The test.** `TestAClosedDocumentMakesNoSearchMiss`.

**The cost.** See [gaps.md](../gaps.md).
