# 426: two sound nodes of three wait for the third

**Mended** by [absence notes](../absence-notes.md), in a cell that has an archive: `TestPairsAndTriplesOfFaults`. The rest is from before that.

[Pledges](../pledges.md) mend a clean restart, and most crashes. The rest is [a stated limit](../pledges.md#what-is-left-and-why), since no fix can keep promise 11.

**How it showed.** Seed 30012 of the check. One node was killed, to be replaced, and a second crashed for a moment. The two then waited for the first. Promise 13 has no exception for that.

**Cause.** [The guard](../old-disks.md) takes every disk for old. Say that A is down, B has restarted, and C has run all along. A and B may have committed writes while C was cut off, and B may since have been given an earlier disk.
B and C then hold and hear just what they would if nothing had been written. So any rule that serves in the one case loses confirmed writes in the other, as 5 runs of 6 did with the wait taken out.

**What would tell them apart** is a counter that no copy of a disk takes with it, such as a security chip's. That was not tried.
One in the machine's memory would do for a crash of the program, though not for a reboot. It was not built: it is a third way past the guard, where a mistake loses writes, to shorten a wait that `status` explains.

**What to do.** `status` names the node to start. The check's operator now does so.

**Test.** `TestAMajorityServesAfterOneOfItRestartsWhileTheThirdIsDown`.

**Found by** a tester of the core, with the check.

**Seed 30012 failed again at deab04d2.** `replace` had invited the new node and then failed. After more crashes the members waited for that node, by the same rule, and the check's operator starts it only once `replace` succeeds.

That wait is needed too. The invited node may have joined, and made a majority with a member whose disk has since gone back: the model loses a write without it (`BUG_INVITED_NOT_AWAITED`).
To remove before inviting would only narrow the window, since the answer to the invitation can be lost as well. So it was the trial that was wrong: `replace`, `status` and the manual all said to start the node, and its operator did not.

It now does, only in this trial, only after a command has failed, and only if the status names that node as one that a cold start waits for. Limits, faults and seeds are as they were.
It had also overlooked any node but the last, where the status named several: `TestTheOperatorFetchesEachNodeThatIsAwaitedAndNoOther`.
With every member killed just after the invitation, the earlier operator was stuck as before, and this one passed (one run each). The seed itself then showed [940](bug-940-a-removed-node-blamed-its-handler.md).
With that mended, seeds 30012, 30005 and 30006 passed (one run each).

**Attacked,** by a second reader, who ran no seed. The earlier operator was wrong, since it ignored what the status asked. This one starts only the node that the failed command names, and only on the words of a cold start's wait.
The command must still succeed within its limit, and the node must still serve. It does excuse a wait for an invited node that never ran, which is this bug, and is in the README.

**`status`** now adds what to do about the node that is waited for. A node with no leader names each that it lacks, and whether to start it or to mend its link or its disk (`TestANodeWithNoLeaderSaysWhomItLacksAndWhatToDo`).
