# 2480: a name that changed hands under level 1 or 2 keeps its conversations

**Found by** a test of K42's mend, on the real programs.

**To reproduce.** With the programs of 2100203, restrict a conversation to `lena` and an administrator. Remove `lena`, and invite the name again. Convert the spool.
The second `lena` gets 200 for that conversation, and the converter names no account. From 085e5acd she gets 404.

**Cause.** `untaggedSuccessors` goes by an account's `Removals`, which came with level 3. Before that a new account overwrote the record of the removal.

**What could end it.** The audit log has "removed an account" with the name, for a year. Most of it is in bundles, which the converter would have to open.
To doubt every account from before level 3 would take each editor off every conversation that began before their last invitation, and a later level does not say which accounts are that old.
