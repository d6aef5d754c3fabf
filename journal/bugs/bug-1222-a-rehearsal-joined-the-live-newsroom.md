# 1222: a rehearsal's desk joined the live newsroom

**Found by** the second outside test of the operator's tools.

**How it showed.** A desk that was started after `restore --rehearse` ran at its third try, suspended every live editor, and took notes that were then lost.

**Cause.** A rehearsal left an ordinary spool, and said to start it. The check for a rival came after the node had entered the view, where it then hid the live node of the same identity.

**Fix.** A rehearsal restores each cell in a temporary folder and removes it, and marks its bucket as a backup's copy. So nothing can be started, by any release. For a plain restore, a node now looks for a rival before it enters the view, and asks the holder of its own identity even if that is not listed as working.

**Test.** `TestARehearsalCallsNoDeskAndLeavesNothingToServeFrom`, `TestACopyOfALiveNodeNeverStartsHoweverOftenItTries`.

**Cost.** A rehearsal has no inbox to look at. It needs room for a spool in the temporary folder.

**Option that lost.** A mark in the spool, under which a desk runs apart. It would have to gate the authorities, the relays, the other cells and the reminders, and an earlier release would ignore it.

**What is left.** The desk of a plain restore that cannot reach the live one is the newsroom: that is what a real restore is.
