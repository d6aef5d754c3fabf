# 219: a source was told that no more documents are taken, when one had been deleted

**How it showed.** An administrator deleted a document as it arrived. Its source read that the newsroom takes no more in this conversation. The next was received in full.

**Cause.** That and spam share a verdict.

**Fix.** Its words are true of both. A verdict of its own would have needed a new version of the tip line.

**Test.** `TestADeclinedDocumentDoesNotSayThatNoOtherIsTaken`.

**Cost.** None.

**Found by** a tester of the clients, on the real programs.
