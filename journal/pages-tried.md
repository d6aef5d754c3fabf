# The short pages and the busy day, tried by a second reader

In Chromium, on the real programs of 7c1507e9, from a screenshot of each step. `make demo` carried a tip and its reply, from the link and from the program's page.
No real phone, screen reader or other browser was tried.

## A source, at 390 by 720

| | words drawn before *Send*, without the bar and the screen that connects |
| --- | --- |
| the demo, whose greeting has 10 | 112 |
| three teams, and a greeting of 25 | 141; in Arabic 129, Spanish 142, French 143 |

It takes four taps, or five with teams, and two things typed. The waits in the demo came to 8 s, and the reply took 0.8 and 1.3 s.
At 200 words a minute, reading and waiting take some 45 s. **The whole is nearer 105 s,** by estimate: 30 to write seven words on paper, 19 to type them back, and 11 for a message of five words.

Each fact about safety that 163ed53c showed is still on a screen, or under a summary. The landing page now advises the program only if it links to one.

## An editor

A reply takes one action besides typing, and the next box was ready 0.3 to 0.5 s later. A reply to many takes three clicks, or four for all that match. By Tab it took 31 keys, since nothing leads straight to the rows' ticks.
`BenchmarkBulkReply` gave 7.3 s on a busy machine, and single replies kept their wait.

Copies were counted at over 60 sources that stayed connected. Each had one after two tabs sent the same words at once; after six kills of the program, with calls and answers dropped; after the desk was paused and then killed; and after *Stop sending* and a second sending.
A conversation that was deleted or restricted between the count and the sending got none, and was named. One that was marked as spam meanwhile got its copy. Markup stayed text in tips, replies, saved replies and teams' names.

## What was found

| | | |
| --- | --- | --- |
| 2245 | With a slow desk, *Send, then next* left the old page in sight while the next loaded. An editor who began a note then typed its second half into **the next source's reply,** and Ctrl+Enter sent it. | Mended: the next page gives the focus to a notice. Stopping the load was the other way, but the desk may have marked that conversation as read. |
| 2246 | A tab that was duplicated while one reply waited behind another sent the second under an id of its own, so it went twice. | Mended. |
| 2247 | When a team's name took two lines, the list of teams ended exactly at a row, and nothing showed that there were more. | Mended. |
| 2248 | With teams and no script, *Send* ended at 734 of 720. | Mended. |
| [2249](bugs/bug-2249-a-long-reply-with-no-script.md), [2250](bugs/bug-2250-a-greeting-hides-the-advice.md) | With no script a long reply opened at its end, and a greeting could hide the advice under it. | Mended later. |

## The judge of P50

It excused one unread after any colleague's note, even on a conversation that was assigned to a third editor or had news already, and never demanded one.
It now excuses only a note or an assignment that may concern the editor, and demands one unread after any that surely does. A message that follows a note counts two, as after *Mark unread*.

| | result |
| --- | --- |
| `record/run 22450 three` | held, with 571 checks of P50 and 3,170 of P51 |
| the storm in one process, seeds 1 and 2 | held |
| the same, with notes that alert nobody | broke P50 on both |
| the same, with notes that alert everyone | not caught: the two storms have five assignments. Seed 2 failed for having no return. The judge's own table has the case. |

The record's editors assign only to themselves, so no run tries an assignment to a colleague.
