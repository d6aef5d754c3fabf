# 735: a document that had arrived, and was deleted, went again by itself

**How it showed.** A source was closed just before its receipt. An editor deleted the document, and the session ended. The reconnection sent it again, so the desk had back what it had deleted.

**Cause.** A reconnection knows a document that has arrived by its hash and name. A deleted one comes back with only its number.

**Fix.** The number is enough if the newsroom had acknowledged the offer, all the bytes may have left, and there has been no restore and no withheld history. The entry then takes its name and hash from the source's own.

**Tests.** `TestADocumentThatArrivedAndWasDeletedDoesNotGoAgain`, which fails without it. The first case now passes on the real programs. `TestAnotherDevicesDeletedDocumentDoesNotPassForOneThatNeverArrived` is the control.

**Cost.** The source's folder keeps the name of its own deleted document after a reconnection, as it did before one.

**What is left** is [792](bug-792-a-deleted-document-that-was-never-acknowledged.md).

**Found by** a tester of the source's program, on the real programs.
