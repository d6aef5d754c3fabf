# K54: a restore undid deletions and restrictions

**Found by** the review of the manual's stated limits.

**How it showed.** A deleted conversation or document was back after a restore, and a restricted one was open to all.

**Cause.** They were recorded only in the spool.

**Fix.** Each leaves a memo, and is made again before the cell serves: see [the design](../taken-away.md). Backups and disks that are off still hold the bytes. What expired or was purged leaves no memo.

**Test.** `TestWhatWasTakenAwayStaysAwayAfterEachKindOfRestore`.

**Cost.** A restore onto the live bucket no longer undoes a deletion that was a mistake. Restore to an empty one for that.

**It came back** when the log replaced the memos, since `--go-back` did not read the log. It now [does](../going-back.md), and undoes only what `--undo` names. The test is `TestGoingBackKeepsWhatWasTakenAwayButForWhatIsNamed`. With every archive lost nothing knows of a deletion, and earlier backups still hold the bytes.
