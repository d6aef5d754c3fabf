# Bug 241: after a salvage, a sound conversation was held to its earlier copy's restriction

**How it showed.** A conversation was Bob's. Its source returned, and Ann was let in. A salvage brought the first session back, and three desks started from it.
In one run of ten, Ann no longer had the conversation, and nothing said why.

**Cause.** The fix for [332](bug-332-a-copy-took-other-editors.md) holds the owner to the restriction of a copy that is apart and has no returns, since its head may have been made afresh.
Every desk makes that check. One found the names shared, another set the earlier session apart, and the first then read its head.

**Fix.** Such a copy counts only if it still has the name, once its head has been read. The step that sets it apart takes the names too.

**Test.** `TestALateCheckHoldsNoConversationToTheRestrictionOfItsEarlierCopy` makes the late check, and fails without it. Four more real runs were sound, which alone would prove little.

**Cost.** The check reads such a copy's documents once for each name that it shares.

**Found by** a tester of the fix for 332, by reading, and then on the real programs, with chosen records blanked.
