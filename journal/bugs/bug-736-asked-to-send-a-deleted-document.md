# 736: a source was asked to send again a document that had arrived, and was deleted

**How it showed.** A document was cut off, went again, and had its receipt. An editor deleted it. After the next reconnection the source read "Did not arrive whole: send it again", and every run exited with 1.

**Cause.** The remains of the first sending come back with their name. The second, which made up for them, came back with none.

**Fix.** A deleted document takes its name and hash from the entry of its number that had the receipt. Neither it nor such remains make up for a later sending that fails.

**Test.** `TestADeletedDocumentMakesUpOnlyForSendingsBeforeIt`, which fails without it. The first case now passes on the real programs.

**Cost.** As for [735](bug-735-a-deleted-document-went-again.md).

**What is left.** A device that never had the name still asks for it. That is part of [793](bug-793-a-document-from-another-device.md).

**Attacked** with [735](bug-735-a-deleted-document-went-again.md). Its case still passes on the real programs after 692's fix.

**Found by** a tester of the source's program, on the real programs.
