# 1303: `seal-stored` trusted an earlier release's word that all was sealed

**Found by** an outside attack on the fixes for lost copies.

**How it showed.** A history that waited in the clear under the earlier release was not counted after the upgrade.

**Cause.** A conversation that was marked as sealed was not looked at again.

**Fix.** One that was converted, and still owes a returning source its history, counts as waiting.

**Test.** `TestSealingWaitsForAHistoryThatAnEarlierReleasePassedOver`.

**Cost.** The head does not say whether the return came before the sealing, so a later return that is under way is counted too.
