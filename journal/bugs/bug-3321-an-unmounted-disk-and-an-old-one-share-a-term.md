# 3321: after a start beside an unmounted disk, two leaders can share a term

**Found by** the model, once it had an empty disk that gets its data back. It has not been shown on the servers.

**How it shows.** Desk 2 is elected with desk 0's vote, and sends nothing. Desk 0's disk is put back, and desk 2 starts with its own unmounted.
A start by all three sees no sign of that term, so another leader is elected in it, and confirms a write. Desk 2 then gets its disk back, before it has been replaced. Raft takes its entry for that write.

**Cause.** A start by all takes its term from the disks, and an empty one shows none.

**Fix.** Such a start draws a block of terms, and has the running desks take it, as a start by a majority does. That is rule 6 of [the list without notes](../the-list-without-notes.md).

**Test.** `TestAStartBesideAnEmptyDiskTakesTermsThatNoDiskCanHaveUsed`. In the model, the search "unmounted", and the planted bug "a start by all never draws a block".

**Cost.** One more survey in such a start, and sometimes one more election.
