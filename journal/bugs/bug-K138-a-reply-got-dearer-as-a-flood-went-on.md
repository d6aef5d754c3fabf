# K138: at three times its capacity a cell delivered two thirds of its peak, and a reply got dearer as the flood went on

**Found by** runs of `overload`.

**Cause.** A refusal cost a call, a step and a commit. And once conversations reached 64 KiB they were all folded, 64 at a time, in the midst of the flood.

**Fix.** A desk that is short of time refuses before any call. Folding waits while replies queue or commits are slow, for five minutes at most, and only while the spool is under half full. See [bounded work](../bounded-work.md).

**Tests.** `TestWhateverTheOverloadACellRecoversOnceThatEnds` and `TestAFoldFallsOverdueThoughItsConversationGoesOn`.

**Cost.** History stays in the spool for up to five minutes longer.

**Still open.** A light conversation's p99 is 7 s, and not 5. A queue in the network is still noticed only after 5 s.
