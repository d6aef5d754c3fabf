# Bug 1076: a program that was paused gives old lists as complete

**Found by** the outside check of the record.

**How it showed.** 25 of 48 answers lacked tips from 6 s before.

**The cause.** A change was allowed a second of lag from when the program read of it, however old it was.

**The fix.** A list adds to the backlog whatever the desks say has changed, and waits for that. `/readyz` fails once the desks' last answer is 20 s old by the wall clock. See [gaps.md](../gaps.md).

**The test.** `TestAProgramThatWasPausedKnowsThatItIsBehind`.

**The cost.** See [gaps.md](../gaps.md).
