# 312: one unused grant stopped every unanswered source's upload

**How it showed.** While strangers were rationed, an honest upload stayed at 64 KiB for as long as another session sat on a grant.

**The cause.** All that was granted to anyone counted against each stranger's ration.

**The fix.** It was mended in 3a7307e, which charges a grant once, when it is given. The case that first showed it, an hour of simulated time, now passes.

**The test.** `TestAnUnusedGrantDoesNotKeepTheRation`.

**The cost.** A newcomer's first grant is half as large.

**Attacked,** in simulated time with a full spool. An honest upload of 10 MiB took 78 s alone, 336 s beside a session that kept asking for grants and used none, and 926 s beside one that gave each up and claimed again.
Beside one that really sent all that it was granted it took 1,910 s, so a claim gains a stranger nothing that bytes would not. A hundred such sessions, or four new ones a second, held an upload of 1 MiB up for the whole hour: see [321](bug-321-strangers-half-hour.md).

**Found by** the outside review of 2100203, where it looked at the project's own admissions.
