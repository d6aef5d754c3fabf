# 3448: The converter waited 80 s for each silent archive

**Found by** the outside test of the commands and archives. **It showed** so: an empty spool took 81 s, with the cell stopped.

**Cause.** The search for an earlier upgrade's log asked the archives in turn, with a restore's patience.

**Fix.** They are asked side by side. One that has not answered for its mark in four seconds is named and passed over.

**Test.** `TestASilentArchiveIsSoonPassedOver`.

**Cost.** An archive that slow is not searched, though the node looks again before it serves. A step that needs the audit log from an archive still waits for it.
