# 1283: the judges blame faults for the end of a denied session

**Found by** check 90001, and record 10112, in [the refused work](../refused-work.md).

**How it showed.** A session was told that its codename is unknown. After a restart it said only that it was aborted, which the judge took for a failure.

**The cause.** Neither judge remembers the denial. See K194.

**Not mended.** The refused work let that very session say so, in the check alone. It was not taken: the failed record is gone, so nothing here could show that the change is right.

**The test.** That seed, by timing.
