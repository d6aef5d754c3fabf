# Bug 1082: after a second restore a program calls a document deleted

**Found by** the outside check of the record.

**How it showed.** The desk served a document that the program showed as deleted.

**The cause.** Two restores of one backup on one day look alike, and a live document in place of a deleted one was always taken for a late answer.

**The fix.** It is taken for another history, which is fetched afresh. That gives the right answer in both cases.

**The test.** `TestADocumentComesBackWithEachRestore`.

**The cost.** A fetch that races a deletion fetches its conversation again.
