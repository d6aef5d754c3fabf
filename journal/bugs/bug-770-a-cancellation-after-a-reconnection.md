# 770: a document that was cancelled after a reconnection was kept, and called undelivered for good

**How it showed.** A session ended during an upload. The source reconnected and cancelled the document, or cancelled it first. It was told "Cancelled". But the desk kept the first attempt's name, size, hash and parts, and a search found the name.
The source was shown "Did not arrive whole: send it again" for that attempt, and the program exited with 1. This was the rest of [281](bug-281-a-cancelled-document-called-undelivered.md).

**Cause.** A cancellation was only the reset of a stream, and the first attempt's stream had gone with its session.

**Fix.** The source also *withdraws* the document, by an offer that has only its hash. The newsroom deletes the attempts with that hash that did not arrive whole, and the source's history calls them cancelled.
A reconnection does the same for what was cancelled before it. The hash goes only if the history shows such an attempt, or cannot show it and an offer had left. So a document that was cancelled in time stays unknown.
A sibling: with no history, a document goes again if its receipt was lost, and cancelling that copy said nothing of the first. It now says that the newsroom may have it.

**Tests.** `TestCancellingADocumentDeletesWhatAnEarlierSessionSentOfIt` and `TestCancellingASecondCopySaysThatTheFirstMayHaveArrived`, which fail without the fix.
At first the earlier attempt showed as plainly cancelled even if the last might have arrived: `TestAnEarlierSendingThatIsCancelledKeepsTheWarningOfTheLast`.

**Cost.** A withdrawal takes one of the four turns, counts as 1 MiB of the conversation's documents, and reaches only the last 256 of them. An earlier desk keeps the attempt, and files the withdrawal as a damaged document with no name.
A sealed file that is chosen again by hand has other bytes, and so is another document.

**What lost.** Deleting every attempt when its session ends: neither the editors nor a source on another device would learn which document to send again.
A new frame on the chat: an earlier desk would fail the session for it.

**Attacked** on the real programs: four uploads across one and two reconnections, cancelled or voided, with and without history, and voided at 25% loss. Nothing of them was kept. A desk of the build before did as the cost says.
Beside it were [775](bug-775-a-cancellation-during-a-reconnection.md) and [776](bug-776-a-pipe-that-ends-with-a-cancellation.md). A voiding did not wait for a withdrawal that had no turn yet: [711](bug-711-a-voiding-outran-its-withdrawals.md).

**Found by** a tester of clients and connectors, on the real programs.
