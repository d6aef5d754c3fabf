# 1622: `seal-stored` cut records short

**Found by** the fourth outside test of the operator's tools.

**How it showed.** A reply that a restore had withheld was shown as saved. A restriction was repeated as a memo that could not be read.

**Cause.** Sealing took every record under `id/` for marks, unless it was on a list, and three new ones were not.

**Fix.** The sealing of 34c37f7a does the same after going back, so a better list would not be enough. Those records are filled with spaces to a whole number of marks, which either release leaves as they are. A restriction that was cut is never written as a memo.

**Test.** `TestRecordsBesideTheMarksOutlastASealingThatTakesThemForMarks`.

**Cost.** Up to 19 bytes a record. One that was cut is not mended, since its end is gone.
