# 107: `move` ended while a desk still gave receipts into the old bucket

**How it showed.** A desk that `move` could not reach passed for stopped, and put parts into the bucket that was to be emptied. Dialling every known cell had already mended the first case, but not one behind a firewall.

**The cause.** The mark was taken off after the last copy, and a desk looked at a bucket's only once a minute.

**The fix.** `move` first changes the old mark to say that it is leaving, then copies, and only then marks the new archive. A desk looks at the mark after every part that it puts.
So a part counts only if the copy began after it was there. A move that fails opens the old archive again, and one that is killed can be run again.

**The test** is `TestADeskThatStillRunsReliesOnNothingThatAMoveMisses`.

**The cost.** Each part that goes to a bucket takes one more read of the spool and two small reads of the bucket. That was not timed.

**Attacked.** `TestAMoveThatIsCutShortAnywhereCanBeRunAgain` stops a move before each of its requests in turn. The two archives were never both open, and a second run always finished it.

**Found by** the outside review of 2100203, where it looked at the newsroom and the project's own admissions.
