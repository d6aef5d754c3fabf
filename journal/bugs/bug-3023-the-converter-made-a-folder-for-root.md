# 3023: The converter made the new mirror's folder for root, and `check` passed

**Found by** the outside test of outside services and everyday inputs. **It showed** so: the desk gave no more receipts.

**Cause.** The converter opened the archives as a desk does. `check` tried them only as root.

**Fix.** The converter makes no folder. `check` fails, with the command that mends it, if the desk's user cannot write in one or make it.

**Test.** `TestTheLogOfAnAbandonedUpgradeStopsTheNextAndNoFolderIsMade`, `TestACheckFailsOnAFolderThatIsNotForTheDesksUser`.

**Cost.** None.
