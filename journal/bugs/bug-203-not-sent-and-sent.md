# 203: the page said that a document was not sent, and sent it

**How it showed.** *Do not send it*, pressed while *Send it as it is* was copying, said so, and the copy went on.

**The cause.** Nothing stopped the copy. And an upload that was given up while its entry was being saved gave an error, and went.

**The fix.** Holding back stops the copy and waits for it. If that had finished, the source is told that the document is on its way. An error from `Upload` now means that it does not go.

**The test.** `TestSecondThoughtsHold`, which fails without the fix.

**The cost.** None.

**Found by** the outside review of 2100203, where it looked at the source's side.
