# 2923: a restore took an authority that rejected its connection for stopped

**Found by** an attempt to break the restore, and again by the outside record of the tip line.

**How it showed.** A cell was cut off from its archives, and went on confirming. A restore behind a rejecting firewall replaced it with no `--force`, and five confirmed replies were lost.

**The cause.** The restore counted only time-outs against itself. A refusal says something about the path, and nothing about the authority.

**The fix.** Only an answer counts, and enough of them to be in every majority with one to spare. Otherwise it takes `--desks-are-off`. See [one rule for the lease](../one-rule-for-the-lease.md).

**The test.** `TestARecoveryGoesOnOnlyIfTheAuthoritiesOrTheOperatorSayThatTheCellHasStopped`, and `TestTheAuthoritiesQuietProvesABreak` in the model.

**The cost.** With three authorities, a restore needs that flag while any one is down.
