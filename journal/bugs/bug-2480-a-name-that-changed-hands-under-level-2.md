# 2480: a name that changed hands under level 1 or 2 keeps its conversations

**Found by** a test of K42's mend, on the real programs.

**To reproduce.** With the programs of 2100203, restrict a conversation to `lena` and an administrator. Remove `lena`, and invite the name again. Convert the spool.
The second `lena` gets 200 for that conversation, and the converter names no account. From 085e5acd she gets 404.

**Cause.** `untaggedSuccessors` goes by an account's `Removals`, which came with level 3. Before that a new account overwrote the record of the removal.

**Fix.** The converter [reads the audit log](../last-rows.md#names-that-changed-hands-2480-k42), which has each removal for a year.

**Test.** `TestANameThatOnlyTheLogShowsToHaveChangedHandsLosesItsConversations`.
