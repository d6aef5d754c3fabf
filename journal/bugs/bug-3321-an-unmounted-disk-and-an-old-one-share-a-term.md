# 3321: after a start beside an unmounted disk, two leaders can share a term

**Found by** the model, once it had an empty disk that gets its data back. It has not been shown on the servers.

**How it shows.** Desk 2 is elected with desk 0's vote, and sends nothing. Desk 0's disk is put back, and desk 2 starts with its own unmounted.
A start by all three sees no sign of that term, so another leader is elected in it, and confirms a write. Desk 2 then gets its disk back, before it has been replaced. Raft takes its entry for that write.

**Cause.** A start by all takes its term from the disks, and an empty one shows none.

**Fix.** Not built. Such a start must draw a block of terms, and have the running desks take it, as a start by a majority does. The model then loses nothing.
With notes a block must also be claimed in a book, so this is left to [the list without notes](../the-list-without-notes.md), as its rule 6.

**Test.** `TestWhatNotesCanLose`, and the planted bug "a start by all never draws a block".
