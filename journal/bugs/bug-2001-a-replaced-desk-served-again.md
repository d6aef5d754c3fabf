# 2001: a replaced desk served again whenever its successor was down

**Found by** an outside test of [dialling by role](../dialling-by-role.md), on the real programs.

**How it showed.** A lone desk was restored on a new machine, and the old one could not reach the bucket. It learnt from the roster that it was replaced, and answered 503.
Three seconds after the new desk was stopped, it served again, and confirmed 43 replies that would never arrive.

**Cause.** Since the fix of 1231, a node counted as replaced only while a stranger *worked* in its cell.

**Fix.** It is enough that the roster gives the cell to strangers, as the manual already said. Putting the roster back still undoes it.

**Test.** `TestANodeLearnsThatTheRosterHasGivenItsCellToAnother` now stops the heirs, and failed before.

**Cost.** A slip in the roster that names a wrong key for a lone desk shuts its editors out until it is mended. No reply would have left that desk meanwhile.

**A second reading,** of the code alone, found no way for an outage to shut out a sound desk. The rule needs a view that lacks the desk, and never asks the archive. With no majority of authorities there is no new view, and a desk that is down or unheard stays in the view.
A desk can drop out if one authority is down and the other two differ about its entry. It then counts as replaced only if the view also has the address of none of its peers, as when they have been down since the authorities restarted. A lone desk never does.
