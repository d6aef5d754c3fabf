# 174: a late copy of a call undid a later change

**Found by** a tester of the core, on the real programs.

**How it showed.** A desk was paused for 2 s. In another cell an editor let bob into a conversation and then shut him out, each with success. The desk woke, and bob could read the tip again, for good.

**The cause.** A call between cells goes to the next node when one shows no sign of life. The first copy waited in the paused node's socket. That node only forwards, so no fence stopped it,
and the owner served the call again, after the later one. Every call to a session was open to this, and so was the detour within a cell.

**The fix** is one rule for every call to a session (`internal/service/peer/ticket.go`). The call carries a ticket: a random name, the number of its try, and a stamp from the shard's owner.
In the session's step the owner lets in no copy of a try that it has answered, or of an earlier one (435). It remembers a thousand calls or two for each shard, in memory.
A stamp from another owner, or older than that memory, is refused, and so is a call whose deadline has passed by the owner's own clock. A caller that still waits takes the new stamp from the refusal and tries again. Nobody does so for a late copy.

`wick cluster close`, `open` and `retire` have no session. They now go to one node that has just answered a ping, and to no second unless that declines.

**The tests.** `TestALateCopyOfACallUndoesNoLaterOne` fails without the fix, and `TestARequestForOneNodeIsLeftWithNoOther` with the earlier way of asking. `TestAGateLetsInNoLateCopyThoughItForgets` has the gate alone.

**The cost.** One more round trip, with no write, for a node's first call to a shard under each owner, and once in a thousand calls or two. A few megabytes at most. An operator's order fails if its node falls silent just then.

**Upgrades.** The ticket is a header, which an earlier node ignores, and the refusal (error 8) is given only to a ticket. So old and new nodes work together, and a call is protected once its caller, its owner and any node between them are new.

**What was considered.** An ID or a version in each conversation's head would mend one call of thirty, and change a format. A deadline alone only narrows the race.

**Its limits.** A call that was cancelled with no answer may be served until its deadline (175, 176). A `Method` is served by any node, so one that was paused may serve it late, and its comment now says so (278).
Of Lanternpost's, by reading: a late purge deletes only what still meets its conditions, accounts merge in any order, and a late bequest could put back an audit line that was redacted during the pause.
