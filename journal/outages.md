# Outages, on the real programs

Issue 71's promises were tried by someone who had not written the log: three authorities, six relays, three gateways, three desks or one, and two stand-in buckets, unsealed.
Three sources each sent a message and were sent a reply about every 0.75 s, two of them documents too, and an editor deleted some of those. A fourth was away until the end, while its replies waited.
After each restore, and at the end, what the clients had been told was compared with what the desks had. The machine was overloaded throughout, so the times are upper bounds.

| tried | seen |
| --- | --- |
| Every disk lost, at a drawn moment or just after a receipt, a deletion, a voiding or a sign-out | While the archives kept up and the leader stayed, three desks lost at most 1.4 s, and one desk nothing. None of those acts was undone. Both ends were told, `/resend` brought lost messages back, and waiting replies came once and in order. |
| The leader killed 2 s before the rest | A reply that was confirmed 2.17 s before the end was lost. Nobody writes the log during an election, so the two seconds are of writing, and not of the clock. |
| One archive or both refusing, hanging, full or slow | An alarm within 4 s, and replies went on. No receipt or 204 was given while one was down. All caught up by itself afterwards. |
| The whole cell killed while archives were down | It saved replies again after 5 to 13 s. |
| An archive emptied, or its log damaged; the leader killed in mid-snapshot | An alarm within 2 s, and the restore lost no more. |
| `restore` killed as it read, around each claim, and at each sync after that | The same command finished it. Once the spool is in place that refuses, and the desks serve from what it left. |
| The leader cut off from the archives; slow archives; a restore cut short | [Bugs 2125 to 2128](bugs/bug-2125-what-outages-showed.md). |

Two things are unexplained, and both came while the processors were starved. With one archive hanging, a newcomer, a return and a sign-in each failed to get through in 70 s; in a calmer run all three did.
And in some long runs sources' messages took ever longer to be shown as saved, up to 43 s, with the archives up or down. Replies were not held up.

## `record`'s shapes with restores

Ten fresh seeds ran to an end, on the same three cores. None showed a loss or a wrong answer, and none was run again.

| outcome | runs |
| --- | --- |
| Every promise held | `restore` 71954 and 71960; `lone-restore` 71902, 71951, 71953 and 71955 |
| P49: a search called itself incomplete, after the faults | `restore` 71901 (eight searches, which took 9 to 11 s); `cells-restore` 71904 (one, in which the other cell was silent). Starved processors are the likely cause, which was not shown. |
| No verdict | `restore` 71952 had too little in it. `sealed-restore` 71903 ran out of time while still in its storm. |
