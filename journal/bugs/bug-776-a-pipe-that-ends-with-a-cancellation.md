# 776: a pipe that ended with `/cancel` left before the newsroom had heard

**How it showed.** The program said "Cancelled", and exited with 0. The desk kept the document's name, size and hash.

**Cause.** A pipe waited for what was under way, and a cancelled document is not.

**Fix.** It also waits until the newsroom has answered each cancellation and withdrawal.

**Test.** `TestAPipeWaitsUntilTheNewsroomHasHeardOfACancellation`, which fails without the fix.

**Cost.** A round trip, or as long as the newsroom is away. `/quit` still leaves at once, and the word then goes when the conversation is next opened.

**Found by** a tester of clients and connectors, by reading, and shown on the real programs by a tester of the fix for 770.

**Attacked** on the real programs, with a cancellation 0 to 0.7 s after a small document, at a desk of this release and of the one before. None of the 16 pipes hung, or said a plain "Cancelled" of what had arrived.
