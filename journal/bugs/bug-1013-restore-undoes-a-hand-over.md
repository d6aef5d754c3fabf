# 1013: a restore undid a hand-over

**Found by** the outside test of sealing.

**How it showed.** The editor who had been taken off had the conversation again, and its reader got a 404.

**Cause.** The restored desk hid it from the only program that had the last signed entry, which then forgot that.

**Fix.** The cell makes the last restriction again from its memo, before any editor is let in: see [the design](../taken-away.md).

**Test.** `TestAHandOverOutlastsARestore`.

**Cost.** None beyond the design's.
