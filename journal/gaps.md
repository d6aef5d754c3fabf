# Lists that know what they lack

## The problem

The editors' program answers lists and searches from its own index. Outside tests found nine ways in which it gave a part as the whole, or kept what was taken away
(1064 to 1067, 1073 to 1076 and 1120). They had three causes. Completeness was several fields and a sentence, and callers forgot one. The program judged its lag
by when it had read of a change. And one silent cell held up what the others had said.

## What was chosen

- **`screens.Gaps`** says what was skipped and why. The page, the API, *All that match* and the tab's count all go through its methods.
- **A list waits for its changes.** It already asked the desks for all changes up to now. It adds those that the index lacks to the backlog, and waits until all that was in the backlog then is fetched.
  It stops, and says `incomplete`, once any of that is a second old. So "complete" no longer rests on a clock.
- **A search's gaps come from the rows:** closed entries, lost entries, or fewer entries than the desk has. They end when the row is mended, with no state of their own.
- **Each cell's word counts by itself.** A row knows its cell, and a census ends cell by cell.

## What lost

These were weighed by reading, and not built.

| option | why |
| --- | --- |
| Date a change from the start of the call that brought it | A call waits up to 5 s for news, so an idle newsroom's lists would be incomplete just after each tip. |
| Only give the desks' last answer an age | A pause of 6 s looks like one quiet call. The age is kept for `/readyz`. |
| Have a desk call a conversation gone if the cell in its ID says so | An ID from before level 5 names no cell. |
| Always drop a row at the feed's word, with no fetch | The feed says only that it seems gone. A dropped row forgets which entries it had verified, so the program still asks whenever every cell answers. |

## The cost

While conversations change, a list takes up to two fetches longer, and never more than a second. It was not timed.
At its first start after the upgrade, a program fetches the last entry of every conversation and indexes it again. Lists say so meanwhile.
