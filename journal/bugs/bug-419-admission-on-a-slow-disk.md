# Bug 419, in part: a node was not admitted on a slow disk

**How it showed.** Once, under random faults on an overloaded disk, a node was not admitted within 100 s. It was brought back by having each write to the two others' logs wait: at 300 ms the node
was admitted, and at 450 and 600 ms it was not within a minute, though the cell still committed.

**Cause.** An admission is a write, a change of leader and another write, which had 2 s, 1 s and 2 s at every try. And each try that half succeeded made the next begin again, with the new leader.

**Fix.** A try that runs out of time doubles what the next has, up to eight times, and the node that asks waits longer in the same way. The node was then admitted in 12 and 22 s at 450 ms, and in 16 and 35 s at 600 ms.
At 900 ms it was not, but then the cell committed nothing in 30 s either.

**Test.** `TestANodeIsAdmittedThoughEveryWriteIsSlow`.

**Cost.** After such tries, a node can wait for up to 40 s on a leader that has frozen, in place of 10.

**Found by** the outside review of 2100203, where it looked at the project's own admissions, the promises and the protocol.
