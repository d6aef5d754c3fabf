# 193: a restarted desk forgot another cell's longer `keep_days`

**Found by** a tester of the fix for [189](bug-189-a-cell-deleted-by-an-old-keep-days.md), which had named it as left. The real programs showed the day of expiry move, and the test below the deletion.

**How it showed.** One cell had 3,650 days and another 30, and editors were shown the later day. The first went down, and a desk of the second restarted. That went by 30 days again.

**The cause.** What the other cells had said was only in memory, and one that had not answered counted for nothing.

**The fix.** A node lets no conversation expire until every other cell has answered it once. It asks again before each sweep, and its log names the cell that it waits for.

**The test** is `TestANodeDeletesNothingUntilItKnowsWhatEveryCellWouldKeep`.

**The cost.** A node that starts while another cell is down, or of an earlier release, deletes late: once that is back, upgraded or forgotten. Meanwhile it shows the earliest day on which a conversation can expire.
Keeping the answers in the spool would spare that, but needs a new format, and a restore would bring back old ones.
