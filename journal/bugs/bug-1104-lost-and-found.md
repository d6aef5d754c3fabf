# 1104: the top folder of an ext4 stick cannot be sent

**Found by** the outside test of ordinary inputs.

**Cause.** Its `lost+found` cannot be read, and was not among what systems leave unasked.

**Fix.** It is left out and listed, also when a wildcard has chosen it.

**Test.** `TestADisksOwnLostAndFoundIsLeftOut`.

**Cost.** None.
