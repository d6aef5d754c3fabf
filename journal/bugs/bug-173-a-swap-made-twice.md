# 173: a swap was made twice, and a deleted entry came back

**Found by** a tester of the core, on the real programs.

**How it showed.** The leader was paused for 0.4 s. A follower made a shared entry and deleted it, both with success. The leader woke, and the entry was back for good.

**The cause.** A swap is proposed again when the leader changes. The first proposal waited in the old leader's socket, which woke and passed it on, as raft does.
Its only condition was that the key be absent, which held again. By the same path a swap that had been given up could be made after the read that was to tell its outcome.

**The fix.** Each node has a fence for its swaps, `c/s/ADDRESS`. Every try at a group compares the same count of it and advances it, so one at most is saved.
A group that nobody waits for is still driven to its end, and the node's reads wait for that.
The fence also tells at which revision a slow group was saved, so its swaps now learn their outcome, where a deletion or a conflict used to be unknown (`TestASlowSwapLearnsWhatCameOfItsFirstTry`).

**The siblings.** A node's status on the roll was written with no condition, so a late invitation could undo a removal, or the reverse. It now compares its own key, which is never deleted.
The other writes with no fence were read, and a late copy does no harm: the level compares a key that is never deleted; a mark, a tenure and a new member have a new name for each try; the test write means nothing.

**The tests.** `TestALateCopyOfASwapBringsNothingBack`, `TestAReadTellsWhatCameOfASwapThatWasGivenUp` and `TestALateCopyOfAnInvitationUndoesNoRemoval`. Each fails without the fix.

**The cost.** One more small write in each group of swaps, and one key for each address. After a swap that was given up, the node's reads wait for one write.
The level stays: the key is in the table, which no backup has, and where earlier nodes pass over what they do not know.

**What was considered.** Dropping a proposal that reaches a former leader is smaller, but a copy can also be late on a broken connection to the same leader.

**Its limit.** Only the node that gave a swap up waits for its outcome. To a reader elsewhere, or after a restart, it may still be made, once, until that node's next swap (279).
