# Bug 333: a deleted conversation's document was shown to all, if its place came back too

**How it showed.** A restricted conversation was deleted. The disk lost the deletion of its place in its line, and that of its document's record, which lay about 500 bytes apart. After the salvage every editor saw the document's name.

**Cause.** The fix for [331](bug-331-scraps-were-shown-to-all.md) restricted only scraps that had no place. One with a place got its head by another way.

**Fix.** The rule is now where any head is made afresh (`mend.go`), for a session that is over, as a deleted one is. So the call `newsroom.reclaim/1` is gone.

**Test.** `TestADeletedConversationWhosePlaceComesBackIsNotShownToThoseItWasKeptFrom`, which fails without it, in both its cases.

**Cost.** A conversation that was open to all is kept to `salvaged` too, if it loses its head and its spare, and its session is over or has lost its state.

**Tried on paper.** To go by why the session failed: that reason is not saved.

**Found by** the author of the fix for 331, by reading, and shown by a tester of that fix on the real programs, with chosen records blanked.
