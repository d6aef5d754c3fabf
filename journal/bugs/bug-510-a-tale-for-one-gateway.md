# 510: one authority could give each gateway a view of its own, for good

**How it showed.** The two honest authorities differed on an intake node, as its service can arrange. The third told each gateway something else of it, in an opinion dated a year ahead.
That changed nothing, until each gateway was stopped and started once. From then on one listed the node and the other did not, even after the liar had stopped lying. A service can [name a source's gateways](bug-506-a-sources-gateways.md) by that.

**Cause.** A gateway takes an authority's own word while it does not hear the other two: as it starts, if the liar answers first, or while another authority restarts. And everyone keeps the opinion with the latest date, so that moment lasted for ever.

**Fix.** It has five parts. Each test failed with its part taken out.

| | or else | test |
| --- | --- | --- |
| An opinion that is dated after the end of its epoch is ignored. | Nothing could ever replace it. | `TestAnOpinionThatIsDatedBeyondItsEpochSplitsNoGatewaysForGood` |
| A gateway that starts counts only what is passed on, for 2 s. | The liar answers first. | `TestOneAuthorityCannotTellAGatewayThatRestartsATaleOfItsOwn` |
| Authorities pass on the latest opinion that they have ever taken. | The liar gives the honest two one opinion, and then one with an earlier date. Running gateways keep the first, and one that restarts has only the second. | `TestOneAuthorityCannotGoBackOnItsWordForAGatewayThatRestarts` |
| A tie of dates is broken by the hash. | It does the same with one date. | `TestTwoOpinionsOfOneDateAreOrderedAlikeByAll` |
| A gateway hands back what has counted there and is not passed on. | A tale that was told while an honest authority restarted lasts for two hours. | `TestATaleForOneGatewayEndsWhenTheAuthoritiesAreBack` |

`TestWhatALiarTellsOneGatewayIsPassedOnToAnother` has the last on real links. The tester's script with an altered authority was not run again.

**Cost.** A gateway's first edition comes up to 0.25 s later, or 2 s if no authority passes anything on. No format changed.

**Not built,** after working them through on paper:

- *A gateway keeps nothing, and publishes what is being passed on.* That is worse. A beacon would take a late-dated opinion to one gateway's sources, who keep it after the liar has withdrawn it, with no restart at all.
- *A tighter limit on dates.* An honest authority that has signed by a wrong clock dates its next opinions later still, and would then lose its vote.

What is left is [530](bug-530-a-liar-while-another-is-away.md).

**Attacked** on the real programs. With the tester's altered authority, and tales dated 30 s and 5 minutes ahead, restarted gateways stayed alike. With the release before, the second set them apart.
Gateways were also killed with one, two or all three authorities killed, with one or two paused, and across epochs, in networks that mixed the two releases. Each had a view within 0.4 s, or 1.7 s with two paused, and sessions went on. Nothing was found.

**Found by** a tester of the fix for 506, on the real programs, with one authority altered to lie.
