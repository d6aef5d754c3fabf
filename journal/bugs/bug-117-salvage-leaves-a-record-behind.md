# Bug 117: after a salvage that left a record behind, messages were skipped, or the desk panicked

**How it showed.** With the head or the open page one write behind, later messages were filed at the wrong position, and a fold could panic at every start. With both behind, a message that was shown as saved was missing, and nothing said so.

**Cause.** The newsroom expected a record to be the latest or missing. A salvage can also bring back an earlier value.

**Fix.** A head now has its *bearing*: the era, how far the chat had been filed and written, and how many uploads were done with. The first step in a new era holds the head, the spare, the pages, the documents and the streams against each other. It takes the later head, counts whatever lies beyond it, and closes an open page that is behind. If anything is missing, it shows as lost, a note says so, and the session fails.

**Test.** `TestASalvageThatLeavesARecordBehindSkipsNothingInSilence`, `TestADocumentThatASalvageLosesWithItsEntryShowsAsLost`.

**Cost.** About ten bytes in each head and spare, as part of level 3. After a restore, each conversation's first step reads its unfolded pages and its documents' records, and writes its head. A conversation with an old gap gets the note, and loses its session, at each later restore. `intake.Uploads` is new.

**Limits.** One lost entry stands for however many came last. If the session's own state is lost as well as the last head and page, the source is told, but editors see no gap.

**Attacked.** A head that was behind, in a session whose state had gone, was mended only when an editor opened it, so its tip was in no list. After a restore, every session whose head says that it is open now takes a step: `TestATipIsListedThoughItsSessionIsOverAndItsHeadBehind`. A line that is behind is [146](bug-146-an-earlier-session-comes-back.md).

**Found by** the outside review of 2100203, where it looked at the newsroom, the store and the project's own admissions.
