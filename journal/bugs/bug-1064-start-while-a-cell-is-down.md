# Bug 1064: a program that starts while a cell is down keeps what was taken from it

**Found by** the outside check of the record, and the outside test of cells.

**How it showed.** What had been deleted or restricted in a sound cell stayed in the index until the other cell was back.

**The cause.** Rows that a census had not named were looked at only when it ended in every cell.

**The fix.** Each row knows its cell, and is dropped once that cell has named all its conversations without it. See [gaps.md](../gaps.md).

**The test.** `TestAProgramThatStartsWhileACellIsDownDropsWhatWasRestricted`.

**The cost.** An earlier release's rows have no cell, so each is fetched once more. Until then its ID stands for its cell. An ID from before level 5 does not, so at that first start such a row waits for every cell. It is not listed meanwhile.
