# 3048: a flood of replies to one conversation was never pushed back

**Found by** the outside test of the cell's limits. At 27 replies a second each got a 200, and waits grew past 270 s.

**Cause.** A write that waited for room in its stream was forgotten. And one stream holds too little for the node's budget to begin.

**Fix.** Such a write counts as in flight. A session that has more in flight than fills its stream is refused, for as long as its source keeps acknowledging.

**Tests.** `TestAFloodOfRepliesToOneConversationIsPushedBack` and `TestAFullStreamIsPushedBackOnlyWhileItsSourceAcknowledges`.

**Cost.** Beyond 256 KiB on their way to a source that is there, replies wait with their editor.
