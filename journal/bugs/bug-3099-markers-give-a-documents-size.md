# 3099: A deleted document left its size and its date in delete markers

**Found by** the outside test of services and inputs.

**How it showed.** On MinIO with versioning suspended, the last marker's name gave the size to the byte.

**Cause.** A deletion removed the old versions, and left the markers.

**Fix.** It removes the markers last. Those of documents that an earlier release deleted stay, since [to clear them could race with a put](../the-logs-lag.md#wrong-guesses). The store's own rule for expired markers can.

**Test.** `TestADeletionLeavesNoMarker`, and `make stores`.

**Cost.** One more request for each part, in such a bucket.
