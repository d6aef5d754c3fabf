# 1109: the editors' program refuses the address as it is published

**Found by** the outside test of ordinary inputs.

**Cause.** It used the library's strict reader.

**Fix.** It uses the one that the source's program does.

**Test.** `TestTheAddressIsTakenAsItIsPublished`.

**Cost.** None.
