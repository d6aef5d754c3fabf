# 3022: Downloads and receipts stopped after a provider's rule had run

**Found by** the outside test of outside services and everyday inputs. **It showed** so: its script was held back. The marks are a bucket's oldest objects, so a rule that expires old ones takes them first. Without them both archives counted as down.

**Cause.** A mark was written once, and was the only evidence of whose an archive is.

**Fix.** A part that is there is read with no mark. If no archive has one, the scrub compares them with the spool all the same, and marks them if it finds every part. If any is missing it marks nothing, and calls nothing lost. It also writes the marks again twice a day.

**Test.** `TestArchivesThatLoseOnlyTheirMarksAreKnownByTheirParts`. On the real programs receipts came again in 4 and 6 s.

**Cost.** Four small puts a day. Receipts wait for one pass.
