# 2503: with no archive, a restart stopped a cell that had one node down

**Found by** [a comparison of the promises](../outside-check-level-7.md) with 5bf3af76's.

**How it showed.** One node of three was down, and another restarted, even cleanly. The cell waited for the third, or for `wick cluster proceed`.

**Cause.** A running node could vouch for another only by the notes in an archive.

**Fix.** [The list without notes](../the-list-without-notes.md): the two that run list themselves in their own log.

**Test.** `TestWithNoArchiveANodeRestartsWhileAnotherIsDown`.

**Cost.** The list's two waits, each of which takes two faults.
