# 312: one unused grant stopped every unanswered source's upload

**How it showed.** While strangers were rationed, an honest upload stayed at 64 KiB for as long as another session sat on a grant.

**The cause.** All that was granted to anyone counted against each stranger's ration.

**The fix.** It was mended in 3a7307e, which charges a grant once, when it is given. The case that first showed it, an hour of simulated time, now passes.

**The test.** `TestAnUnusedGrantDoesNotKeepTheRation`.

**The cost.** A newcomer's first grant is half as large.
