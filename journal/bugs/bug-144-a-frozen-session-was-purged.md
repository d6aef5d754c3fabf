# Bug 144: after a salvage, the only key to a conversation's history was purged

**How it showed.** A salvage brought back a frozen session, and lost its successor's head and spare. The six messages that had been folded showed as lost, though the frozen session had been sound.

**Cause.** The fix for [290](bug-290-an-earlier-copy-is-listed.md) took a head that was made afresh for a later one that had voided the codename, since they named the same document. So it purged the earlier. A head that is made afresh has no key.

**Fix.** That rule is gone. The earlier session goes live again, and [142](bug-142-a-salvaged-copy-shared-parts.md) leaves each document to one of the two.

**Test.** `TestAFrozenSessionOutlivesASuccessorThatHasLostItsHead`, which fails without it.

**Cost.** Two conversations, each with a note. If the lost head had voided the codename, only its memo in the archive says so, as after any restore.

**Found by** a tester of the fix for 290, on the real programs, with chosen records blanked.
