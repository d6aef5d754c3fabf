# 3281: On MinIO with versioning suspended, a deleted part kept its old version, and `check` passed

**Found by** running the test of 3099 on real MinIO.

**How it showed.** A part that was stored while versioning was on was still there after its deletion.

**Cause.** A desk learnt of suspended versioning from the answer to a deletion. MinIO says nothing there.

**Fix.** The desk also learns it from the answer to a reading of what it has just deleted.

**Test.** `TestADeletionLeavesNoMarker`, and `make stores`.

**Cost.** One more request for each deleted document.
