# 278: a request between cells that is not to a session can be served late

It is what is left of 174. **Found by** the author of that fix, by reading. It has not been seen on the real programs.

**How it shows.** A `Method` goes to the next node of a cell when one is paused. That one may serve its copy when it wakes, after the caller has had its answer and gone on.

Of Lanternpost's methods, only a closed cell's bequest is harmed. It can put back a line of the audit log that was redacted during the pause, so that the line names a deleted conversation. The next sweep redacts it again.

**The fix.** Any node serves a `Method`, so no gate could know of the other copy, and a node can be paused just after any check. The write itself must have a condition, as the comment of `Method.Ask` says.
A record of every redacted line would undo redacting. So the record comes before the line: the heir first keeps a place for each, and the bequest names its version.
The write that saves a line deletes its place. A late copy then has no place, or one of another version. A place that is never filled goes at the first sweep after ten minutes.

**The test.** `TestALateCopyOfABequestBringsNoRedactedLineBack`, which fails if the write ignores the place. It replaces `TestALateCopyOfAMethodBringsNothingBack`, whose own method wrote with no such condition, which nothing beneath it can mend.

**The cost.** A closed cell's lines take two round trips and two writes, where they took one. The two methods are new, and are asked from level 4.

**Its limit.** A line that reaches a cell for the first time after its conversation's deletion names it until the next sweep, like any other line.

**Attacked**, on the real programs, for what it might have made worse: a cell with 1,501 lines was closed and retired, and its heir had each once. The late copy was attacked only by reading, and nothing was found.

**Attacked** again, on the real programs, with an heir of three desks, one paused at a time under a closed cell's lines, and once during its retiring. All 698 changes had one line each.
One pause lasted past a deletion and the sweep that redacted 132 lines, and none came back. But none did in the build before the fix either, so the late copy has still been seen only in the test.

## What was left

By reading, Lanternpost's other methods only read, merge, or have a condition, but for two. A late settling can only have a change to an account refused as out of date. A purge's window may reach into the future, so a late copy evicted sessions and deleted empty conversations that opened after it had returned.
An order now has the time at which it was given, and takes nothing that opened since. Test: `TestALateCopyOfAPurgeTakesNothingThatOpenedSince`.

A late audit line is no case of its own. Every line is redacted by the next sweep, and until then the page withholds a conversation that no cell admits to.

So no answer is wrong, and the row is now about the library's promise alone: `Method.Ask` is at least once, as its comment says. To save each request's ID would not stop a service's handler from acting before it writes.
