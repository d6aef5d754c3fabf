# 727: a document that a given-up reconnection had delivered is called "Cancelled"

**How it showed.** Four documents held the turns while the desk was down, so nothing of a fifth left. A reconnection delivered that one, and was killed as it copied a sixth.
The source then cancelled the fifth, and was told only "Cancelled". The desk had it in full. With one document before it, the source was told that the newsroom may have it.

**Cause.** A cancellation asks only the session that has ended how much had left.

A sibling: with no history, what such a reconnection had sent in part stayed at the newsroom after the cancellation, since no later session knew to withdraw it.

**Fix.** Once a copy is made, and before it can go, the ended session notes that the document may have arrived. A cancellation then says so, and has the newsroom delete any remains. The field was there already.

**Tests.** `TestCancellingWhatAGivenUpReconnectionSentSaysThatItMayHaveArrived` and `TestCancellingADocumentDeletesWhatAGivenUpReconnectionSentOfIt`, which fail without the fix.

**Cost.** One more write for each document. Nothing records how far the given-up session got, so the source may be warned of a document of which little had left; the words now say that it *may* all have left.
With no history, such a document is withdrawn by its hash, which the newsroom then learns even if the copy was still waiting for its turn.

**Attacked** on real desks, with the source's client as a process of its own, killed in a reconnection once the desk had the fifth document's offer. With a history and with none, the cancellation said that it may have arrived,
and that of the sixth, which was still being copied, did not. With none, the next reconnection had the desk delete the unfinished fifth. The tests fail without the fix.

**Found by** a tester of clients and connectors, by reading, and shown on the real programs by a tester of the fix for 775.
