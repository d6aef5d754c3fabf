# 175: a change that was given up undid a later one

**Found by** a tester of the fix for 174, on the real programs. That fix had named it as a limit.

**How it showed.** A desk was paused for 2 s. In another cell an editor let bob into a conversation, and hung up after half a second with no answer. She then shut him out, with success.
The desk woke, and bob could read the tip again: 6 times in 144.

**The cause.** Hanging up cancels the call, but a copy of it waited in the paused desk's socket. The gate had never heard of it, and its ticket was good for 20 s.

**The fix.** A node remembers the calls that it has given up, for each gate, and its next tickets name them as void, until one such call has succeeded. The gate shuts those out before it serves the call that names them.

**The test.** `TestACallThatWasGivenUpUndoesNoLaterOneOfItsNode`, which fails without the fix.

**The cost.** No round trip, and no write. One more header, which an earlier node ignores, and at most 64 numbers for each shard.

**What was considered.** A call of its own, to cancel the first, would cost a write for every page that is closed, and could itself be late. A count that voids all earlier tickets would refuse calls that are still wanted.

**Its limit** is 176.
