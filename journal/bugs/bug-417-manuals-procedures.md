# 417: four of the manual's procedures ended badly

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| One bad setting stopped every node. | `install.sh` looked at no node until it had restarted all. | Before each restart, the nodes that it has started must still run. | `TestInstallGoesNoFurtherThanAFault` |
| A mistyped desk left a cluster that never started. | Desks were founded before the others were known to exist. | Every desk must answer before anything is done. | the same |
| Certificates that had run out could not be renewed. | A restart waited for `status`, which fails for them. | It waits for `wick cluster whole`, which excuses only that, and asks only of its own cell. | `TestAClusterWhoseCertificatesHaveRunOutMayBeRestarted` |
| A second cell never got its new key. | The manual did not say how. | It does, and `init --root` reminds of it. | `TestTheGuide` |

**The cost.** Two seconds for each relay, gateway or authority that is restarted. A node that stops later than that is noticed only at the end.

**Found by** the outside review of 2100203, where it looked at the operator's tools.
