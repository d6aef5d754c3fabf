# Bug 140: salvage dropped, in silence, a record that it could read only once

**How it showed.** By reading, and then by blanking a sector while a salvage ran. The backup lacked the record, and no loss was named.

**Cause.** Salvage finds the records in one pass, names the losses, and copies the records in a second. A failing disk may not give a page twice.

**Fix.** Whatever the second pass did not meet is named as lost too.

**Test.** `TestSalvageNamesWhatGoesBadAsItWorks`.

**Cost.** None.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
