# 3422: an earlier program calls a document that awaits its receipt cut

**Found by** the outside test of what a sender is told. It came with the fix for [3027](bug-3027-a-return-gave-a-receipt-that-no-archive-backed.md).

**How it shows.** An archive is down. A source returns on a second device, with the program of 84cdfc99. That says "Did not arrive whole: send it again" of a document which the editors have, until the receipt comes.

**The cause.** That program knows a document as verified, or as unfinished. It calls another device's unfinished one cut.

**Why it stays.** The only other thing to tell it is the receipt, which was the loss. Holding back the welcome would stop every such return, and all chat on it, until the archive is back. The cost is a second copy, and it ends when the source's program is replaced.

**The test.** None: it needs the earlier program.
