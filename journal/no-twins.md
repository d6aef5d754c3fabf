# No empty twins, and quicker returns

## The problem

A source said its first hello a round trip before its session was established, and until then could leave for another cell. The first cell, when it came back, began an empty twin of the conversation.
If the source's own cell was then down, an editor's reply went to the twin, and was never delivered (seeds 1005, 1035 and 1050 of the check). Three rules had grown around that:
a used claim beat an unused one, of two unused ones the later won, and a desk asked the other cells before it wrote to an empty conversation.

## Options

| option | against it |
| --- | --- |
| refuse replies to empty conversations while any cell is silent | A cell would not stand alone. |
| go live only once the source is known to have heard | The intake may not learn that until the source next speaks. |
| never leave a cell after an early hello | A newcomer would wait for a dead cell. |
| no early hello at all | Every opening takes a packet and a reply more, with one cell too. |
| **no early first hello where there are several cells** | There, editors can write about a round trip later. A first tip takes no longer. |

Only the last was built (740eab5), and the three rules went. A return still says hello early, since it begins nothing. Twins now need a source that begins twice under one codename, and the earlier keeps it, as within a cell.
The three seeds passed, once each.

## Slow returns

With every `fsync` at 150 ms and a takeover every 15 s, a return by way of the wrong cell took up to 80 s, against a limit of 60. We blamed the newsroom's thirty calls, and that was mostly wrong.
Reading heads in place of asking their owners, and joining in the step that adopts, took a return from nine commits in its own cell to five. It still failed.

A trace showed that the two *openings* took 5 to 23 s each, and more than the rest together. Every opening needs a turn at the cell's ledger of seats: a read, a check of the fence, and a swap.
On slow disks three nodes' turns always overlap, and one wins.

The longest stall, in seconds. Each is one run, on a machine whose load was 110 to 270 on 32 cores, which matters more than some of these changes.

| | seed 1015 | seed 1120 | seed 1135 |
| --- | --- | --- | --- |
| five commits | **62**, **64** | **73** | |
| a node that has seated someone sits a turn out, and a return waits for the cluster once for all its reads | 42 | 50 | |
| it sits out after any write (3dfceb5), with one cell starved into extra elections | | **90** | **93** |
| and a turn reads the node's own copy (4566a72) | 37 | **79** | 34 |

**So it is not cured.** In the run of 79 s, one cell had five takeovers in 67 s, and each sends its waiting openings back to the start. In a trace of the run of 34 s, no node lost more than two turns running. The ledger is still on every opening's path. Seats claimed in advance would take it off, and were not built.

## A slow cell was taken for a silent one

TestAConversationIsReachedFromEveryCell had failed under load, and the system was at fault. With ten copies of it on one core, eight failed: an editor's request gave another cell 2 s to answer,
and then asked afresh. It now gives 8 s, as a return does. A second such trial starved every set-up, and showed nothing. A cell that is slower than that still gives the editor an error.

TestASilentCellStallsOnlyItsOwnConversations asks the same way. It and TestAnUnfinishedPartLeavesAFullSpool passed ten of ten there. The second is slow by the store's design, and not by load:
deleted bytes leave the spool at the second compaction after them, and those are 15 s apart. Its longest wait was 27 s, of the 60 that each wait has.
