# 3017: `restore` called a sound document lost, and marked an archive as filled

**Found by** the outside test of the operator's tools. **It showed** so: with one archive emptied and a backup named, it failed on a later document that the other had.

**Cause.** Each archive was mended from the backup alone, and then marked.

**Fix.** Each is mended from the others too. An unmarked one is left to the scrub while another has a mark. A command that left an archive out says that it may have the parts.

**Test.** `TestACopyCallsLostOnlyWhatEveryPlaceLacks`.

**Cost.** Health fails until the scrub's first pass has marked it.
