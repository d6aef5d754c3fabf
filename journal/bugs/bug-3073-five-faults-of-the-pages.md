# 3073: Five smaller faults of the source's pages

**Found by** the outside test of the source's pages. A first message was held with its documents unsaid. A reload while connecting discarded a codename unsaid. A source who only looked was locked out. *Fetch it* scrolled its file out of sight. "Still being brought back" stayed once it had been.

**Cause.** The first three came of writing before the codename was noted. The others came of drawing a whole screen after a press.

**Fix.** [The codename comes first](../codename-first.md), and the screen for connecting counts as one that has a new codename. The thread opens at the file that was asked for. That complaint goes once the line is green.

**Test.** `first.test.js`, "a second tab, or a reload", and `files.test.js`. The last fault has no test.

**Cost.** None.
