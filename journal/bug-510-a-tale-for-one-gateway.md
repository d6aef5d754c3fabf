# 510: one authority could give each gateway a view of its own, for good

**How it showed.** The two honest authorities differed on an intake node, as its service can arrange. The third told each gateway something else of it, in an opinion dated a year ahead.
That changed nothing, until each gateway was stopped and started once. From then on one listed the node and the other did not, even after the liar had stopped lying. A service can [name a source's gateways](bug-506-a-sources-gateways.md) by that.

**Cause.** A gateway takes an authority's own word while it does not hear the other two: as it starts, if the liar answers first, or while another authority restarts. And everyone keeps the opinion with the latest date, so that moment lasted for ever.

**Fix, in part.** An opinion that is dated after the end of its epoch is ignored. No honest authority signs one. So the tale loses its vote 12 minutes after the end of the next epoch at the latest: within two hours, by default.

**Test.** `TestAnOpinionThatIsDatedBeyondItsEpochSplitsNoGatewaysForGood`. **Cost.** None.

**Still open** for that long: `TestOneAuthorityCannotTellAGatewayThatRestartsATaleOfItsOwn`, marked. These were worked through on paper, and not built:

- *A gateway that starts counts only what is passed on.* The liar then needs no private word. It gives the honest two one opinion, and then one with an earlier date or the same. Running gateways keep the first, and one that restarts has only the second.
- *A gateway keeps nothing, and publishes what is being passed on.* That is worse. A beacon would take a late-dated opinion to one gateway's sources, who keep it after the liar has withdrawn it, with no restart at all.
- *A tighter limit on dates.* An honest authority that has signed by a wrong clock dates its next opinions later still, and would then lose its vote.

**What is left to try** is all of these together: authorities pass on the latest opinion that they have ever taken, a tie of dates is broken alike everywhere, and a gateway that starts waits for what is passed on.
The moments in which an honest authority is away would remain, since a gateway cannot tell a liar from one of two honest authorities that are cut off from each other.

**Found by** a tester of the fix for 506, on the real programs, with one authority altered to lie.
