# 3441: A rehearsal deleted the backup that it was given

**Found by** the outside test of the commands and archives. **It showed** so: a backup at `/tmp/lanternpost-20270110` was gone after `restore --rehearse`.

**Cause.** The fix of 3097 took any unlocked folder with such a name for a killed command's scratch folder.

**Fix.** A command writes its scratch folder's own name in a file there. Only a folder with that proof is removed, so a copy under another name stays too.

**Test.** `TestWhatAKilledCommandLeftIsClearedAway`.

**Cost.** A scratch folder that an earlier release left stays until the operator removes it.
