# 3097: An interrupted rehearsal left a readable spool

**Found by** the outside test of the operator's tools. **It showed** so: it died of SIGPIPE, and its temporary folder kept a tip that was deleted later.

**Cause.** Only a deferred call removed that.

**Fix.** A hang-up or a closed pipe waits until the folder is gone. The folder is locked while in use, and each backup or rehearsal removes those that are not.

**Test.** `TestWhatAKilledCommandLeftIsClearedAway`.

**Cost.** After SIGKILL or a power cut the folder stays until the next such command with the same temporary folder.
