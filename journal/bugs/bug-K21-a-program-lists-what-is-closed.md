# K21: an editor's program lists what is deleted or closed to them

**Found by** record 9020 `cells-sealed`.

**How it showed.** A conversation was listed 0.3 s after its editor was shut out, and again after a start. So were counts, labels, a deleted conversation and a deleted document's name.

**The cause.** Lists came from the program's index, which follows the desks. A node that took over could also tell an older state than the last one had.

**The fix.** Each list first asks for all changes from the program's cursor up to now. Each cell waits until its catalogue has all that it had saved. A row is shown only if its cell has answered, and names it. Counts are the desk's.

| option that lost | why |
| --- | --- |
| Ask a desk about the rows of each page | It would learn what each search found. |
| Wait until the index has caught up | A page would wait a minute at a first start, and for ever while a cell is down. |

The first form gave a wrong answer (records 9020 and 10025). When one cell's restart began the census again for all, the answer did not say that the others had more to name, so their rows were left out in silence.

**The test.** `TestWhatIsClosedOrDeletedLeavesTheListsBeforeTheIndex` and `TestAllThatMatchReachesEveryCellOrNone`.

**The cost.** One more call for each list, which an earlier desk refuses. A silent cell's rows are left out, and the cell is named, where they used to be shown from the index.
