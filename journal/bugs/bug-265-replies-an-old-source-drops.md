# 265: a source's program from 2100203 was sent replies that it drops

**How it showed.** By reading. Behind `Accept`, a reply has two new flags: that the service has yet to read, and that a crash has cut a stream. The session protocol was still version 2, whose reader takes a reply with
an unknown flag for malformed. Such a source would hear nothing while the service had bytes to read, and never again after a cut, and would be told no reason.

**The fix.** The session protocol is version 3, so that program is told that it is too old. It has a new sample.

**The test.** `TestNoSourceOfVersionTwoIsSentWhatItCannotRead`, which fails while version 2 is spoken.

**The cost.** Lanternpost's sources of 2100203 are turned away too, though a desk never sets those flags.

**Attacked.** 2100203's own `lanternpost` was then run against today's nodes and desk, and said that it is too old. No session of version 2 can be left open, since its spool is refused ([165](bug-165-formats-changed-in-place.md)).

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
