# 278: a request between cells that is not to a session can be served late

**Open.** It is what is left of 174. **Found by** the author of that fix, by reading. It has not been seen on the real programs.

**How it shows.** A `Method` goes to the next node of a cell when one is paused. That one may serve its copy when it wakes, after the caller has had its answer and gone on.

Of Lanternpost's methods, only a closed cell's bequest is harmed. It can put back a line of the audit log that was redacted during the pause, so that the line names a deleted conversation. The next sweep redacts it again.

**Why it is not mended.** Any node serves a `Method`, so there is no one gate that could know of the other copy. Nor would a check help, since a node can be paused just after it.
The write itself must have a condition, and that is for the method to give: see the comment of `Method.Ask`. For a bequest it would be a record of every line that was ever redacted, which is what redacting is to remove.

**The test.** `TestALateCopyOfAMethodBringsNothingBack`.
