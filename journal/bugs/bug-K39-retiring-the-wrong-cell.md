# K39: the root retired a cell that still served

**Found by** the review of the manual's stated limits.

**How it showed.** A slip in `wick key cells --retire` was final. Whenever that cell was down, its codenames were called unknown.

**Cause.** The command looked at nothing but the root's file.

**Tried, and taken back.** The command asked the gateways, and refused a cell that had a working node and whose admission was not retired. `TestTheGuide` then failed: a cell that had retired itself, and had just been stopped, was refused too. By reading, a view calls a cell retired only once the charter does, so the check must go by each node's own report.

**The mend.** Backups, `sweep` and `seal-stored` already wait for a retired cell that was never emptied, for as long as it is on the roster. Returns now go by the same rule.
So it takes two slips about the same cell, at the root and at the authorities, to call its codenames unknown. The root's command is unchanged.

**What lost.** A token that `wick cluster retire` prints, or else `--lost`. It breaks the documented command, and `--lost` can name the wrong cell just as well.

**Test.** `TestACodenameOfACellThatWasWronglyRetiredIsNotCalledUnknown`, which also has the cell come back.
