# 727: a document that a given-up reconnection had delivered is called "Cancelled"

**Open.**

**How it showed.** Four documents held the turns while the desk was down, so nothing of a fifth left. A reconnection delivered that one, and was killed as it copied a sixth.
The source then cancelled the fifth, and was told only "Cancelled". The desk had it in full. With one document before it, the source was told that the newsroom may have it.

**Cause.** A cancellation asks only the session that has ended how much had left.

**No fix was tried.** One would note in the ended session, before each copy is made, that the document may have arrived.

**Test.** `TestCancellingWhatAGivenUpReconnectionSentSaysThatItMayHaveArrived`, marked as expected to fail.

**Found by** a tester of clients and connectors, by reading, and shown on the real programs by a tester of the fix for 775.
