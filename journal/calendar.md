# Counting age

## The problem

A desk dated records by a best guess at the time, and deleted by those dates. Five mends (685 to 689) tuned the guess. Three bugs stayed open:
a desk that started under a clock that was behind deleted early (686), a sole authority that was ahead dated things ahead (785), and a desk's own wrong dates bore its clock out (786).
No guess can be right there. A right desk under a wrong authority sees just what a wrong desk sees under a right one. So safety must not rest on the guess.

## Options

Only the last was built.

| | deletes early | dates | cost |
| --- | --- | --- | --- |
| Refuse to write until the clocks agree | never | true | An outage of the authorities stops editors. |
| Stamp with a counter of running time, and derive each date from the present | never | heal once the clocks agree | Stamps stop being dates. Cells' lists and logs merge by stamp, and days are blurred by it, so every reader, cursor and history would need its cell's table of gaps. An operator must confirm some gaps. |
| Treat every gap in a saved time as doubtful | never | as below | It needs no write before the first stamp. But each honest downtime would keep its last day's conversations that much longer. |
| **Keep dates, count on from the last agreed time, and note each doubt before using it** | never | true, unless a whole cell starts in doubt and guesses wrongly | Chosen. |

Stored stamps need no conversion, and no reader changes. The record of doubts is in the spool, so a restore takes it back with the stamps that it is about.
Only an agreed time is ever saved, so a guess cannot bear itself out. A doubt that ends on the day it began leaves nothing, since deletion goes by days.

A count is never ahead, but falls behind if its machine is suspended. So a node also notes a doubt whenever any clock is later than its count.
An audit line may be dated in one cell and kept in another, so lines expire only when every cell has answered.

With permanent IDs a line can be about no other conversation than the one that it names. So redaction no longer compares its date with the conversation's, which was how a wrong date took names off lines (686, 687).

## What failed

A node took any change in the saved time for a fresh one. The seeded test (seed 157) had it read a change a day late, under an own clock that was behind, and so note no doubt. A change now counts only if the node had looked seconds before.

A second reader found two more. A machine that wakes from suspension takes what it last heard for fresh, so for up to 6 s it dated things by the time at which it fell asleep, and noted no doubt.
An agreed time that leaps past the count now makes one afterwards. And sign-ins and invitations still went by the network's time, so a sole authority that went back revived them. They now go by the later of that and the count.
Two planted bugs also passed the tests on a real node, which now demand a saved doubt and a refused sweep. The old test of 48 hours' drift has no successor.

## The cost

One write at a start and one once the time is agreed. Then each node reads the record once a minute, and each cell writes it. While the time is not agreed, a node reads it every second.
A desk that has never had an agreed time deletes nothing for its age, where it had gone by the earlier clock. A doubt delays deletions by its length. A desk that dies in doubt leaves that open until the cell next has an agreed time.

## The limits

- Clocks that agree on a wrong time were believed. [That is now ended](#only-time-that-was-seen).
- A wrong guess is not mended afterwards, so what was written meanwhile keeps its date. If that is ahead, it is also deleted late. The conversation's head notes that it has a guessed date, and its page says so.
  An audit line notes its own. A return brings that conversation's history with no dates, and the source reads "Date unknown" (`TestOnlyADateThatWasGuessedIsCalledSo`).
  To put the dates right afterwards was not built: they are keys of the inbox and the log. A late deletion is what the fault model allows.
  A desk waits up to 3 s for the clocks as it starts, so that an ordinary restart marks nothing.
- The time of day is taken off old entries by their dates, doubt or no doubt, since to keep it is the greater harm.
- A retired cell's doubts do not go with its audit lines.

## The tests

Five marked tests in `internal/hop/agent` demanded a right *stamp* from the clock alone. Their stories are now cases of `TestAWrongClockDatesNothingWrongly`, with the saved time in place of the audit log's.
One of them no rule can pass: a cell that was down for longer than its sole authority is behind. `TestWhatIsDatedByAWrongGuessIsKeptItsWholeTime` has that, and demands that nothing be deleted early.
`TestNothingEverCountsAsOlderThanItIs` mixes wrong clocks, restarts, suspensions and restores over 2,000 seeds. `TestOneClockDeletesNothingAndDatesNothingWrongly` runs a real node under an authority that is two years off, and starts one under an authority that is ten minutes off.

## Only time that was seen

Two ways to delete early were left: clocks that agree on a later time (K15), and a desk that woke, dated a tip by when it fell asleep, and died (K41). "Nothing can tell a leap from time having passed" was true, and beside the point.
A desk can refuse to count either. The option that lost above, to doubt every gap, costs only later deletions, which is the safe side.

The record's doubts now stand for dates that may have taken no time, and age is what is left when they are taken out. A desk vouches for what its monotonic clock saw since it read the record. Whatever the agreed time has gained beyond that is a doubt.
Under ten minutes is carried as one number, so clocks that creep ahead gain nothing, and short restarts do not fill the record. A date that has leapt is used only after the record has been read and saved, so `Hear` and `Leapt` are gone.
A desk whose time of day has left its monotonic clock behind reads the record before it dates anything.

**Judged on paper.** A mark in each head, set when a sweep first finds it silent, needs no dates at all. But it costs a write for each conversation, does nothing for the audit log, and would start every stored conversation's age again.

**What failed.** The seeded test, with no limit on how many clocks are wrong, failed on its first seed before the change. It then refuted two forms of the change.

- Seed 9: a desk vouched for dates from a time when the clocks had been ahead. A count of leaps in the record did not help, since another desk had gone back without seeing a leap. Now no desk vouches beyond the record as it last changed.
- Seed 1099: one desk vouched for a year in which the record had stood still, and another had woken and dated by that record. Now a desk also saves the time that it counts while the clocks are silent, and one that could not read the record for a minute vouches for nothing.

It then passed 60,000 seeds. It fails with each of three planted bugs: believing an agreed time, ignoring a count that lags, and vouching for an absence. `TestClocksThatAgreeOnALaterYearDeleteNothing` has a real node under three authorities that are two years ahead.
`TestRightClocksDelayNoDeletion` demanded that a month's downtime count as age, and is replaced: with any desk running, right clocks delay deletions by under a minute in 55 hours.

**The cost.** Each desk reads the record every second. An outage of the whole cell delays deletions by its length, and clocks that agree on an earlier time start the ages of that stretch again.

**What no desk can see.** A hypervisor may stop both of a machine's clocks. The desk then learns that it slept from the record, within a second. To date a tip before that it would have to win its shard back first, but nothing enforces that order.
No test suspends a real machine, so the comparison of the two clocks has been checked only by reading.
