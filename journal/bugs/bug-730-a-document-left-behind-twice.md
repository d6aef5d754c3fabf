# 730: a document that went again was also listed as "Not delivered"

**How it showed.** A session ended in the middle of a document, and a reconnection sent it again. Then the conversation was deleted. The next reconnection sent the document once more, and also listed it as not delivered.
By reading, the same follows a restore from before the first sending, or a late choice of no history, even if the document had arrived.

**Cause.** The remains of each cut-off sending come back in the history. Each was left behind as if it were a document of its own, and one sending makes up for only one.

**Fix.** A damaged sending is not left behind if a later one in the same history stands for it. That one is judged by itself.

**Tests.** `TestADocumentThatWasCutOffBeforeIsLeftBehindOnce` and `TestOnlyALaterSendingStandsForOneThatFailed`, which fail without the fix.

**Cost.** None. Remains of a sealed document are not matched with a fresh sealing that the source has sent by hand, since nothing says that the two are the same.

**Attacked** on real desks, with the source's client as a process of its own. A document was cut off twice, and then the conversation was deleted. It was listed once, and arrived once. The tests fail without the fix.

**Found by** a developer, by reading after an earlier tester's lead, and then in a test.
