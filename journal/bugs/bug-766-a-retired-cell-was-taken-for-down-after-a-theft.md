# 766: a retired cell was taken for one that is down, after a theft

**How it showed.** A cell was retired and stopped, and still on the roster at a revocation. A desk on a clean machine then failed `/healthz` and every backup for want of that cell, while its peers were well.

**The cause.** The view voids a revoked node's report, or a thief could retire a cell. The other desks remembered the retirement in their own folders, and the clean one had only the cluster's register, which it did not ask.

**The fix.** A cell with no working node is retired if the register has it as gone, and a node's last report said so too.

**What lost.** The register alone. After a restore it may speak of an earlier cell with that number, and a cell that is only down would have its codenames called unknown.

**The test** is `TestARetiredCellStaysSoAfterARevocation`. There is no cost.

**Attacked.** The first case passed again on the real programs. A number that is used again was only read: a mistake takes both a register and a node's last report that are out of date.

**Found by** a tester of the operator's tools, on the real programs.
