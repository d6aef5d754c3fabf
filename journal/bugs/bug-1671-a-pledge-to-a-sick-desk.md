# 1671: a sick desk took a pledge and died, and the sound two stopped

**How it showed.** In two ways. Two disks were slow for 75 s; one desk was killed, and the other recovered. Or one disk had hung for 70 s, and its desk was killed during a clean restart of another.
Either way two sound, connected desks committed nothing. The first came with the fix of [1116](bug-1116-a-hung-disk-and-a-restart.md): 34c37f7a serves there.

**Cause.** A node counts itself however sick it is, and so asks for pledges. The giver looked only at those whom it was to shun, never at the witness.
The gathering failed, but the pledge of its first round stayed, and only a call to the witness ends one.

**Fix.** A witness whose signs say that it is sick gets a pledge only as the giver's last resort. It is refused if the giver already shuns it, or is linked to a node that it would have to shun.
This adds a refusal and nothing else. No pledge ends sooner, and to the witness a refusal is as a call that was lost, so safety is as before. No call or format changes.

**Weighed, and not tried.**

- To refuse only a shunned witness leaves the first form: whichever slow node asks first gets its pledge.
- To refuse every sick witness leaves no witness when one node is dead and a second is slow.
- To end the pledge of a failed gathering by a timer is not safe. The giver cannot tell that it failed.

**Tests.** `TestTwoNodesServeAfterOneOfTwoSickDisksRecoversAndTheOtherIsLost` and `TestANodeRestartsThoughAHungOneAskedForPledgesMeanwhileAndWasLost`. `model/waits.pml` lacks the rule, and was not searched again.

**Cost.** While two disks of three are sick, no new witness is made. A sick node that is the last resort still gets its pledge, and the cell waits if it then dies.

**Found by** the test of the fixes to the cell.
