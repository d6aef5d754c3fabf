# 3003: Delete markers piled up, and their listing stopped the log each minute

**Found by** the outside test of services and inputs.

**How it showed.** On MinIO with versioning suspended, five days' markers made a restore lose 7 s.

**Cause.** No marker was ever removed, and segments waited for the listing of the whole log.

**Fix.** A deletion removes its marker last. Each desk clears the log's old markers in the background. Segments are put whatever is being listed: see [the log's lag](../the-logs-lag.md).

**Test.** `TestASlowSurveyHoldsUpNoSegment`, `TestADeletionLeavesNoMarker`, `TestOnlyMarkersThatHideNothingAreCleared`, and `make stores`.

**Cost.** One more request for each deletion, in such a bucket. A busy MinIO clears some 1,500 old markers a second. Until its listing is quick again, segments are stored, but receipts wait.
