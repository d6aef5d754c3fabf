# 1254: a session that the service ended well was reported as lost data

**Found by** the second outside check of the record.

**How it showed.** A source that came back 130 s after the service's `End` had `Failed` and `Forgotten`.

**Cause.** The intake had deleted the session, and could answer only *unknown*.

**Fix.** It keeps [a last reply](../a-last-reply.md).

**Test.** `TestALastReplyTellsOfAGoodEndAndHidesNoLoss`, in simulated time. It replaces the marked test, which took over two minutes.

**Cost.** See that entry.
