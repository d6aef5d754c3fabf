# 176: a change that was given up can undo a later one that is made through another desk

**Open.** It is what is left of 175. **Found by** a tester of the fix for 174, by reading.

**How it shows.** An editor's change gets no answer, because some desk is paused, and she hangs up. She makes another change through a different desk, with success.
If the paused desk wakes within 20 s of the first, that may be made after the second. So it may if her desk has restarted between the two, or has given up 64 more calls to that shard with none answered.

**The cause.** Only the node that gave a call up knows that it is void.

**Why it is not mended.** To the second desk and to the owner, the first request cannot be told from another editor's that was made at the same time, and has to be served.
No ticket would do, since the request can also wait in front of the first desk, before it has one. It would have to say which list of editors it is to replace, which is a change of the desk's API.

**The test.** `TestACallThatWasGivenUpUndoesNoLaterOneOfAnotherNode`.
