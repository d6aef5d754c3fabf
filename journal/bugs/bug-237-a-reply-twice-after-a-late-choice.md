# 237: a reply showed twice if the history was withheld only after a backup

**How it showed.** On the real programs, a reply's acknowledgement was lost, and a return on a second device was given up. Then came a backup, the choice to get no history back, and a restore.
The first device reconnected, and showed the reply twice.

**Cause.** The fix of [216](bug-216-a-reply-twice-or-merged.md) counts on a mark for every session in which a reply came by itself. But a return noted the sessions before it only if the history was withheld by then,
and a restored cell heeds a later choice.

**Fix.** Every return notes them.

**Test.** `TestAReturnWithTheWholeHistoryRemembersWhoMayHaveHadAReply` failed without that. The real case then showed the reply once.

**Cost.** The head of a whole history may name up to eight earlier sessions, if a return found replies that were not seen saved. No format changed. A return that an earlier release has taken has noted none.

**Found by** a tester of the fix for 216, by reading the test that it had replaced, and then on the real programs.
