# 3088: Three kinds of line in the audit log misled

**Found by** the outside test of the editors' screens.

**Cause.** An assignment to nobody had no detail. A refusal blamed another editor for one's own change. A repeat had the same line as its message.

**Fix.** The first says "to nobody", the second blames no one, and the third says "tried again, and filed once", which the owner adds in the same commit.

**Test.** `TestTheAuditLogAndAnExportSayWhatCameOfAnAct`.

**Cost.** None.
