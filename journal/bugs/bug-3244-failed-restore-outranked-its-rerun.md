# 3244: a restore that had failed outranked its rerun

**Found by** the second outside test of the operator's tools.

**How it showed.** Its claim was only in an archive that then went down. When that came back, the restored cell stopped for good, half the time.

**Cause.** Both took the same era number, and a random draw ordered them.

**Fix.** The draw begins with the time. If the second machine's clock is behind by more than the time between the two, the cell still stops, which is the safe side.

**Test.** `TestALaterRecoveryOutranksAnEarlierOfTheSameNumber`.

**Cost.** Two restores in one millisecond differ by 20 random bits, and not 64.
