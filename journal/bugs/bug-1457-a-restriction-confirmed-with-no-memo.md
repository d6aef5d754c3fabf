# 1457: a sealed restriction or a hand-over was confirmed with no memo

**Found by** an outside test, and listed in the known issues.

**How it showed.** With the archive down, each was answered as done, where an unsealed restriction got a 202. A restore would have undone it.

**Cause.** Both waited for the memo, and neither asked what had come of that.

**Fix.** Both answer 202. The editors' program takes that for filed: it sends the shares and the rest of the change, and then passes the 202 on.

**Test.** `TestAHandOverIsNotConfirmedUntilTheArchiveHasIt`, `TestARestrictionIsNotConfirmedWhileTheArchiveIsDown`.

**Cost.** An earlier editors' program stops at the 202, so the rest of that change must be asked for again.
