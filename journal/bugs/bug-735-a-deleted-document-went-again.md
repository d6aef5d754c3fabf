# 735: a document that had arrived, and was deleted, went again by itself

**How it showed.** A source was closed just before its receipt. An editor deleted the document, and the session ended. The reconnection sent it again, so the desk had back what it had deleted.

**Cause.** A reconnection knows a document that has arrived by its hash and name. A deleted one comes back with only its number.

**Fix.** The number is enough if the newsroom had acknowledged every byte, and there has been no restore and no withheld history. The entry then takes its name and hash from the source's own.

**Tests.** `TestADocumentThatArrivedAndWasDeletedDoesNotGoAgain`, which fails without it. With the archive holding up the receipt, the case passes on the real programs. `TestAnotherDevicesDeletedDocumentDoesNotPassForOneThatNeverArrived` is the control.

**Cost.** The source's folder keeps the name of its own deleted document after a reconnection, as it did before one.

**What is left** is [792](bug-792-a-deleted-document-that-was-never-acknowledged.md), which takes in the first case: the last acknowledgement mostly comes with the receipt.

**Attacked** on the real programs, with a restore, a withheld history and a deleted conversation, each with a second device. The fix first asked only that the offer was acknowledged, and then lost a document: [692](bug-692-a-document-taken-for-a-deleted-one.md).
[693](bug-693-a-deleted-document-hides-a-lost-one.md) is older. A folder of 201882ef with a deleted document, one that was cut off and an undelivered message opens and reconnects, and so does the reverse.

**Found by** a tester of the source's program, on the real programs.
