# Bug 332: after a salvage, a conversation was given to editors whom it had shut out

**How it showed.** A conversation was Bob's. Its source returned, it was handed to Ann alone, and a document came. A salvage brought back the frozen session, and lost the later one's head and spare, but not its restriction.
Bob then had both, with the new document, and Ann neither. If it had been open before the return, every editor saw the earlier one.
So too when a deleted conversation came back beside a new one under its codename: the new one, which was sound, went to the old one's editors.

**Cause.** The fix for [143](bug-143-an-earlier-session-kept-its-id.md) gave a copy its owner's list if the two had no editor in common. It took the owner for the later, but a head that is made afresh counts no returns.
Since [144](bug-144-a-frozen-session-was-purged.md) the earlier outlives such a head.

**Fix.** No list gains an editor. One that would be empty becomes `salvaged`, as in [331](bug-331-scraps-were-shown-to-all.md). The owner is first held to the restriction of any copy whose head may have been made afresh, and such a copy comes last for ownership.

**Tests.** `TestASalvageShowsNeitherCopyToAnEditorWhomTheLaterShutsOut` and `TestASalvageGivesANewConversationToNoEditorOfADeletedOne`, which fail without it.

**Cost.** Where two lists have nobody in common, an administrator must invite `salvaged`.

**Limits**, by reading. The earlier session keeps its own list until the checks reach it, and for good if the two share no document. It has nothing from after the return.

**Found by** a tester of the fixes for 143 and 144, on the real programs, with chosen records blanked.
