# 3426: a second tab destroyed a message that was under review

Found by the outside test of what a sender is told. On the page that needs only a link, *Use it here* in another tab lost the text and the choice of documents that were being checked.

**Cause.** The page put by only what was in the message box. After *Send* that is in the worker, which the other tab ends.

**Fix.** The page puts the draft by at *Send* too, and drops it at the first screen that is no review.

**Test.** The step about a review in `kept.test.js`.

**Cost.** If the other tab comes just as the message is saved, it is in the thread and back in the box.
