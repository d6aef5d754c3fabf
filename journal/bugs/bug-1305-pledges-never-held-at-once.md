# 1305: a witness could vouch for a log that lacked a write

**How it showed.** Only in the model, with four or five nodes. A node restarts, or the witness is removed, while pledges are gathered. Others then commit without the witness, and an old disk starts on its word.

**Cause.** One round of calls does not show that all the pledges were held at one time, or among the same voters.

**Fix.** All pledge first. Each then commits a write, and answers only if it still has that very pledge, and the voters that the witness named. Any change of members ends a testimony. [cell-waits.md](../cell-waits.md) has the model, and the rules that failed.

**Test.** `TestPledgesThatWereNeverHeldAtOneTimeMakeNoWitness` and `TestNoPledgeIsUpheldOnceTheVotersHaveChanged`. They show the false testimony. The loss itself was never shown on real programs.

**Cost.** One more call in each gathering. A witness of an earlier release keeps the bug until it is upgraded.

**Found by** the model of the cell's waits.
