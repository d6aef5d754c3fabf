# 649: a salvage can still show a restricted conversation to other editors

Its first way was a limit of [332](bug-332-a-copy-took-other-editors.md), known only by reading.

**How it showed.** In tests, and not on the real programs.

- A conversation was restricted after a return. A salvage brought back the earlier session, and the later lost the only document. If the later had also lost its head and spare, or the earlier had both lost those and kept a wider list, the earlier kept its own list. It has nothing from after the return.
- A session that was still open lost its head, its spare and its list of editors. It was then open to all, even beside a restricted earlier copy, unless it came to own parts that they shared.

**Cause.** A head that is made afresh does not know its codename, so only shared parts tie it to another session. And only one that is over is kept to `salvaged` ([331](bug-331-scraps-were-shown-to-all.md)).

**Tests.** `TestACopyThatSharesNoPartsIsHeldToTheLaterSessionsRestriction` and `TestAnOpenSessionThatLosesEveryRecordOfItsRestrictionIsNotShownToAll` are marked.

**Weighed,** by reading only. To keep every head that is made afresh, and every copy with no known successor, to `salvaged` would close both. It would also hide from all editors many conversations that were never restricted.
To tell the two apart takes a record that says so, which is a change of format.

**Found by** a tester of the fix for 647, by trying combinations of damage in a test.

**Mended** with [permanent names](../permanent-names.md). There are no copies, and a conversation whose head was lost or behind is kept to `salvaged`. `TestASalvageShowsNoRestrictedConversationToOthers`.
