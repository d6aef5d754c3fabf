# 079: a quiet session's blocks did not reach every shelf

**How it showed.** `TestAQuietSessionsBlocksOutliveEveryShelf` gave up waiting for "the row on every shelf", in one of three runs of the suite on a quiet machine.

**Cause.** Not known, and not yet looked for. It may be the system's or the test's.

**Still open.** The test is unchanged, but for a mark that it fails sometimes. Until that comes off, it guards nothing.
