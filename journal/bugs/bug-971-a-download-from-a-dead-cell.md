# 971: a download from a cell that was down got no answer

**How it showed.** With a conversation's cell killed, every other request for it got a 503 that named the cell, in 20 s. A download had sent no header after four minutes.

**Cause.** A download may take any time, so it had no deadline at all, and the newsroom asks a cell again until its context ends.

**Fix.** The conversation is first looked up as for any request. After that a download, or an export, is cut once it has waited two minutes for its next bytes. The time that its client takes does not count.

**Tests.** `TestADownloadFromACellThatIsDownIsAnswered`, which fails without the fix, and `TestATransferEndsOnlyIfItsBytesStopComing`.

**Cost.** One more look for each download. One that is under way no longer outlasts an outage of over two minutes.

**Attacked** by reading only. Nothing came of it.

**Found by** a tester of clients and connectors, on the real programs.
