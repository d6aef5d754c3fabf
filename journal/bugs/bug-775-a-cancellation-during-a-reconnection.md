# 775: a document that was cancelled during a reconnection went all the same

**How it showed.** Two documents were under way when a session ended. While the reconnection copied the second, the source cancelled the first. No error came, and it went on its way.

**Cause.** The cancellation went to the old session, whose documents had been taken up already.

**Fix.** A cancellation waits while a reconnection takes up the documents, and then stops the copy. One that is made earlier, while the session is dialled, no longer leaves its document offered as not delivered.

**Tests.** `TestADocumentThatIsCancelledAsItIsHandedOverDoesNotGo` and `TestWhatIsCancelledAsAReconnectionDialsIsNotOfferedAgain`, which fail without the fix.

**Cost.** It waits for as long as the copying takes, in which a small document can arrive. The source is then told that it is too late.

**Found by** a tester of clients and connectors, by reading, and shown on the real programs by a tester of the fix for 770.

**Attacked** on the real programs, where the two cases that it had left both showed. A page from before a reconnection cancelled another document: [630](bug-630-an-old-page-cancelled-another-document.md).
What a given-up reconnection has sent is not counted: [727](bug-727-cancelled-after-a-given-up-reconnection.md). Its lock was only read.
