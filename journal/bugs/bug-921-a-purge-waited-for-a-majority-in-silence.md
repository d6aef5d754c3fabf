# 921: a purge waited in silence on a desk with no majority

**How it showed.** Two of a cell's three desks were paused. A purge on the third was still waiting after 130 s, and had said nothing of why.

**The cause.** A purge may take minutes, and so lifts the limit on a request's time. It did so before it wrote its first line of the audit log. The desk itself still answered, so the fix for [965](bug-965-three-more-commands-waited-for-a-frozen-desk.md) did not end it.

**The fix.** That line is written within the usual 20 s. The same case now says after 20 s that the cluster did not answer.

**The test** is `TestAPurgeSaysThatItsDeskHasNoMajority`, which fails without it.

**The cost.** A purge must be run again if that one write takes over 20 s. One whose cell loses its majority later was [910](bug-910-a-purge-outwaited-a-lost-majority.md).

**Attacked** on the real programs, with nothing to delete. A purge waited out 6 s with no majority, gave up after 20 s of a longer loss, named another cell that was frozen, and worked afterwards. One that itself takes over 20 s was not tried.

**Found by** a tester of the fix for 965, on the real programs.
