# 3095: Six smaller faults of the editors' screens

**Found by** the outside test of the editors' screens.

**Cause.** Each was a sentence or a check that had been left out.

**Fix.** The refusal of a 51st reply to many says to wait. News of a file names its source. A row with no text says "Replied". An export marks a reply that is not known to have arrived. An editor without the past is told before writing to many. An error no longer quotes a call's address.

**Test.** `TestTheAuditLogAndAnExportSayWhatCameOfAnAct`, `TestAnEditorWithoutThePastIsToldBeforeWritingToMany`.

**Cost.** None.
