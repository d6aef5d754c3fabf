# 963: damage to one cell's backup kept another from being restored

**How it showed.** A backup of two cells had a few bad bytes in the part of one that still served. `lanternpost-desk restore` refused to restore the other.

**The cause.** It read every cell's part, to learn what the archive needs, before it asked which cells still served.

**The fix.** If that fails it asks those that serve, and goes on if the rest of the backup is sound.

**The test** is `TestDamageToAServingCellsBackupKeepsNoOtherFromBeingRestored`.

**The cost.** What the damaged part needed is not known, so parts that its cell has deleted since may come back. The command says so.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs, with the case that first showed it: the lost cell was restored, and the other left alone.
