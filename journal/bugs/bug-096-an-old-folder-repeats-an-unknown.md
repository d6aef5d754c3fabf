# 096: the check believes an "unknown" that an old copy of a folder repeats

**How it showed.** `go run ./check run 28732 --storm 150s --gap 7s --longest 50s --sources 40` failed at 18e5b102. It was run once.

**Cause.** The storm's first fault copied a disk while five sources were asking whether their codenames existed. Each was rightly told no, and began. A minute later the copy was put back.
Each then took up that same old session, heard its `ErrUnknown` again, and began a second time, in the other cell, since the first was paused. When the cells met, the five second beginnings failed, and the three that had saved text were set apart, as promised.
The judge does not know their new IDs, and the check's editor waited for replies to them that the desk showed as failed.

The record shows that each denied session had been denied before its conversation began, and that no new return was told "unknown" wrongly. All 12,336 entries that had been shown are in a desk's last listing, and all five sources returned to their first conversations. The editor's audit was cut short.

**Whose fault.** The check's: an old copy of a session that had ended is P78's stated exception. But any program on package `lanternpost` that keeps the folder of a refused return can hear a stale `ErrUnknown` so.
By reading, the source's own program cannot, since it names a session's folder only once that session is ready.

**Not mended,** for want of time. The check's source should believe `ErrUnknown` only from a session that it has just opened, and the judge should know a denial that an old copy has brought back. No test shows it: the seed does so only if the copy falls in that second.

**Found by** the last check of the promises, on the real programs.

**Mended** with [permanent names](../device.md). A denial counts only in the run that asked for it. One that is found in a folder, or that answers an earlier run's hello, is asked again. `TestAnOldFolderRepeatsNoDenial`.
