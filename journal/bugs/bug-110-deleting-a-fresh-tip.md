# Bug 110: deleting took a tip that came before the confirmation

**How it showed.** An administrator cleared *Nothing sent*. A source in that list sent its first message while the page asked for confirmation, and the message was deleted unseen.

**Cause.** The form named conversations by ID alone, and the deletion had no condition.

**Fix.** Each row, each conversation's page and the confirmation carry what they showed: how much had arrived, or that it was spam. The session's owner first files what has arrived, and then deletes only if that is still so. It also judges "editors are working on it" in that step. The inbox says how many were deleted, and how many kept. Expiry and purges file what has arrived first too.

**Test.** `TestDeletingSparesWhatHasChangedSinceItWasShown`.

**Cost.** A new call between nodes, `newsroom.delete-on/1`. A source that never stops writing must be marked as spam before it can be deleted from a page. The API's `DELETE` has no condition, as before.

**Attacked.** With the handler put off, a deletion was rightly refused. But the same step then read a declined document's bytes as a second offer, and failed the session. `TestADeletionIsJudgedByAllThatWasAcknowledged` covers both. The editors' tests in a browser pass with the new form.

**Found by** the outside review of 2100203, where it looked at the newsroom.
