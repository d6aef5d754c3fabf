# 3026: Damage that a desk of another cell read was neither reported nor mended

**Found by** the outside test of the core. **It showed** so: none of three parts was mended in 75 s, and health stayed green.

**Cause.** The report went to the reader's own cell, which dropped it.

**Fix.** It goes to every cell. They were then mended in 7 s.

**Test.** `TestDamageThatAnotherCellReadsIsMended`.

**Cost.** A damaged part starts a pass in every cell. A cell that is down misses the report.
