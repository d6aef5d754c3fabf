# K6: by default, a service served on a snapshot and did not know

**Found by** reading, and then shown on the real programs by the outside check of the record.

**How it showed.** A lone node with no archive confirmed an entry, and its machine went back to a snapshot. It served without the entry, and its program was not told.

**Cause.** Nothing outside the machine had seen the entry, and that was the default.

**Fix.** `intake.Listen` refuses a node with no archive, unless its settings say `no_archive = true`. So does `wick serve --check`, which `install.sh` runs before it stops anything. With an archive, [every cold start is checked](../a-running-desks-word.md) against it.

**What is left.** With `no_archive` there is no witness, and so no cure (limit 2). Nor can a node tell that a folder is on its own machine's snapshots: a mount's device says nothing of what a hypervisor puts back.

**Test.** `TestALoneNodeNeedsAnArchiveThatRefusesASnapshot`, `TestACheckFailsOnWhatAStartWouldRefuse`.

**Cost.** Each plain service with no archive must add one line when it upgrades.
