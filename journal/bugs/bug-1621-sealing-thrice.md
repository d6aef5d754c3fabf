# 1621: after three runs of `seal-stored`, a restore undid deletions and restrictions

**Found by** the fourth outside test of the operator's tools.

**How it showed.** A reply waited, so the command was run three times. A deletion and a restriction followed. After a restore, the editor who was shut out read both conversations.

**Cause.** Each run gives a waiting conversation a new key, and a restore looked for memos only two keys ahead.

**Fix.** Each run but the first leaves an empty memo under the key that it replaces, before it does so. A restore follows those to their end. A larger fixed number would only have moved the bug.

**Test.** `TestWhatWasTakenAwayStaysAwayHoweverOftenItsConversationWasSealed`.

**Cost.** One empty object for each such run and conversation.
