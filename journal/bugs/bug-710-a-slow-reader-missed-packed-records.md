# 710: a slow reader could miss the last of a session's records, in silence

**How it showed.** In a test, a session was unpacked as `Records` began, and packed again while its caller dwelt on a record. `Records` then ended with 8 of 100, and no error. It was not shown on the real programs.

**Cause.** `anywhere` asked the keys, then the vault, then the keys, and did not ask the vault again.

**Fix.** It goes on until the vault has the session, or the keys have nothing more on both sides of a look at the vault.

**Test.** `TestRecordsAreAllReadHoweverOftenTheyArePackedMeanwhile`, which fails without it.

**Cost.** Two more reads, only when a second reading of the keys finds something.

**Not covered.** By reading, a reader can still be misled if the session moves between each of three reads that follow each other at once. That takes a node that is paused twice, at just those instants.
To rule it out, both places would have to be read at one revision, and `wick.range/1` has none.
`TestRecordsAreAllReadThoughASessionIsUnpackedAndPackedBetweenTwoOfThem` shows it, and is marked. With several tables one move was enough: [795](bug-795-a-reader-skipped-whole-tables.md).

**Attacked** by reading only: the case cannot be timed on the real programs. Each round goes on after the last key that it gave, so none is given twice, and it ends with the first round that finds nothing. The test fails without the fix.

**Found by** a tester of the core, by reading.

**Closed.** Each reading is now pinned to the revision of its first read, here or in another cell (`wick.range/2`). At one revision a session is either packed or not, so the rounds of looking
in both places are gone. If the store has forgotten that revision, after 15 to 30 s, the reading goes on from its last key at a new one. Only the first read of a local reading now waits for a majority.
The tests' fake store gained instants, and judges every timing of three moves, both with history and with none.
