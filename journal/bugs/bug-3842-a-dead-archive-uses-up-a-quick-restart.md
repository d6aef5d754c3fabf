# 3842: Beside a dead archive, a quick restart had 15 s, and not 20.

**Found by** the outside test of the lease. Desks that were started 16.5 s after a kill confirmed nothing until `proceed`.

**Cause.** `archiver.Open` waited 5 s for the dead archive before the node began to hear the authorities. That counted towards the break.

**Fix.** Once one archive has answered, and the machine's memory vouches, that wait ends when the break is 15 s old. Earlier restarts keep the whole wait, so that a slow archive can still object.

**Test.** `TestADeadArchiveUsesUpNoneOfAQuickRestart`.

**Cost.** In such a restart, a slow archive's objection stops the cell after it has started, and not before.
