# 1117: a desk that was down during a removal never rejoined

**How it showed.** It was admitted, and never caught up. The next fault stopped the cell.

**Cause.** The others had pledged to shun it. A pledge ended only once its witness was told, and that had been removed.

**Fix.** A pledge also ends once its giver has applied the witness's removal. It is not enough that the witness is no member, since an old disk may not know of it yet. [cell-waits.md](../cell-waits.md) has the model, and the rules that failed.

**Test.** `TestANodeThatWasDownWhileAWitnessWasRemovedRejoins`.

**Cost.** None. A pledge to a witness of an earlier release, which does not name itself by its ID, still ends only with a restart of its giver.

**Found by** the outside test of the operator's tools.
