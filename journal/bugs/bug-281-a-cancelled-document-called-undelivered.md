# 281: a document that its source had cancelled was also called undelivered

**How it showed.** A reconnection sends an undelivered document again by itself. If the source then cancelled it, it showed twice, as cancelled and as not delivered, and the source was told that not everything had arrived.

**Cause.** The fix of [280](bug-280-a-cancelled-copy.md), which let no cancelled copy stand for any earlier one.

**Fix.** That holds only where the earlier one had had its receipt.

**Test.** `TestCancellingADocumentThatNeverArrivedSettlesIt`.

**Cost.** None.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
