# 1278: one 503 keeps the half-hour's attack from its purge

**Found by** its fourth run, in [the refused work](../refused-work.md).

**How it showed.** It gave up before its purge, so 465 could not be looked for.

**The cause.** It waits for every editor's message to arrive, even one that was refused.

**Not mended.** It should wait only for those that were confirmed, and still count each refusal as a failure.

**The test.** None.
