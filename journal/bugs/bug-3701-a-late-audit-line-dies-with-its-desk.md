# 3701: the audit line of a reply that was cut short is lost if its desk stops first

**Found by** reading the fix of [K139](bug-K139-a-reply-that-timed-out-had-no-line.md).

**Cause.** That line waits in the desk's memory until the cell can save it. A reply that was saved has its line in its own commit, so only an attempt that did nothing can lack one.

**Open.** No fix was tried. `TestTheLineOfAReplyThatIsCutShortOutlastsItsDesk` shows it, and passes if that desk is left running. To save every attempt's line before the attempt would give each reply a second commit to wait for.
