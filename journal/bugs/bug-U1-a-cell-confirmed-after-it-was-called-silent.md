# U1: a cell went on confirming after the authorities had called it silent

**Found by** [the third refuting](../third-refuting.md), and again by the outside record of the tip line.

**How it showed.** A cell with no archive lost the authorities three seconds before a restore asked them. What it confirmed after the claim was lost.

**The cause.** An authority said "not heard" after two seconds without a heartbeat. The desk counted on that authority for six, and a stranded desk sends no heartbeats while it still listens.

**The fix.** An authority says for how long it has had no link at all with the cell, counted from its own start at the earliest. The restore waits for ten seconds of that, and asks again after its claim. See [one rule for the lease](../one-rule-for-the-lease.md).

**The test.** `TestARecoveryOutwaitsANodeThatHasJustBeenCutOffFromTheAuthorities`, `TestARecoveryFailsIfTheNodeWakesJustBeforeItsClaim`.

**The cost.** No restore claims sooner than 10 s after the desks were stopped, or up to 40 s after they lost power.
