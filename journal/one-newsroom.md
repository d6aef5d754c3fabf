# One newsroom over several cells

Cells share no consensus, and editors must still see one newsroom. The constraints were that a cell which is down stalls only its own conversations, and
that an editor's message gains no key and no read, since keys are what bound the surge ([less-cpu](less-cpu.md)). The options below were argued,
and only the chosen ones were built (52cb05f).

## Finding a conversation

| option | against it |
| --- | --- |
| a directory in one cell | Every beginning stalls when that cell is down. |
| a directory spread by hash | A share of all beginnings stalls when any cell is down, and entries must move when a cell is added. |
| the codename picks the cell | The same moving, and a source could not leave a cell that is full. |
| ask every cell, and remember | A miss costs a read in every cell. |

We ask every cell. Misses are rare: a desk already knows its own cell's conversations, and remembers the others. A returning source is sent to its
conversation, at the price of a second opening. Copying the conversation to the source's new cell would save that, and would let a closed cell drain. But the
takeover in `settle.go` would then span two stores, and it has lost data twice within one.

## Two beginnings under one codename

Asking all cells before each beginning costs 24 reads an opening at 25 cells, and has no good answer while one is silent. So beginnings ask nobody, and
twins are found afterwards, from lists in memory.

The first rule that came to mind, that the earlier wins as it does within a cell, is wrong. The usual twin is the empty one left in a cell that died
with the hello, and that is the earlier. So use comes first. But use changes while two nodes compare, and both twins might yield. A claim can only grow
stronger, and the yield carries the strength that lost as its condition, so the strongest never yields.

A one-off trial ran 20 sources at a time, returning and being answered through random nodes of three cells, while nodes were stopped and restarted for 90 s. With cells of
one node and of three, it made 972 returns and 3,888 replies across 36 restarts. Every history was exact, and no source was told "unknown".

Setting a *live* conversation apart was new, and two things had assumed that a live session keeps its ID. Editors' requests did not name their conversation, so
a remembered session would have taken replies meant for its twin. The desk's index kept the old row. Both were mended with it.

## Accounts

| option | against it |
| --- | --- |
| all in one cell | Nobody signs in while it is down. |
| a majority read for each check of a login | Twice a second, for each login, on each node, to each cell. |
| copies that merge, pushed in the background | A cell that was down lets a removed editor in until it hears. |
| copies that merge, and one round of catching up that a node's requests share | Up to four small requests a second from each node to each cell. |

We took the last. A plain majority locks editors out of a newsroom of two cells whenever one fails, and no rule can tell a dead cell from a cut link by
silence alone. The authorities' view can, so a cell carries on alone if they see the others down and it has stayed up since. It notes that on disk, to outlast a restart.
[desk.md](../docs/desk.md#several-cells) lists what this gives up.

The first version took a cell for down when the view had none of its nodes. A test that stopped two nodes of three showed editors locked out for good: the third node
stays in the view. A cell is now down when it lacks a majority there.

That version also made nine reads one after another for each check of a sign-in, against two with one cell. Reads are slow just when the surge is on, and a check must be
renewed within half a second or messages wait. A round's reads now go side by side, and checks are made from its result. This was reasoned, and not measured under load.

`smoke` was run at three times its scale on two cells of three, with one node of cell 0 and two of cell 1 out for 20 s (376f762). Replies written in cell 0 meanwhile took 0.8 s at
the median. The longest took 6.6 s when the nodes were killed, and 3.0 s when they were paused. Cell 1's waited for its return, and none was lost.

## The inbox

Each cell returns its own page, and the asking desk merges them, up to the place where the first cell stopped looking. `BenchmarkInboxOfAMillion` runs 25 cells of one node,
with real sockets, in one process, with 40,000 rows in each index. One run of 200 pages each, on 32 cores at a load average of over 200, in ms:

| page | mean | p99 | longest |
| --- | --- | --- | --- |
| the first | 14 | 69 | 94 |
| one from the middle | 10 | 56 | 62 |
| a search that finds nothing | 34 | 70 | 70 |

It leaves out the links between machines, the check of the sign-in, and a million sessions' load on the stores. Each cell makes one read by a majority for each page, so
a page is as slow as the busiest cell's read.
