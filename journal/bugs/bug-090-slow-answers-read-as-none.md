# 090: nodes that answered slowly never started

**How it showed.** With the suite at a load of 160 to 400, five tests waited for minutes for two running nodes "to answer". With every report held for 1.25 s, a sound cluster of three never started, and said the same.

**Cause.** A node that waits to start gave the others one second, at every try. A report reads the disk, so a slow disk can do it too.

**Fix.** It gives them one second more for every ten that it has waited, up to eight.

**Test.** `TestAClusterStartsThoughEveryAnswerIsSlow` fails without it. The five tests were not run again at that load.

**Cost.** After a long wait for a node that takes calls and answers none, a start can come up to seven seconds later.

**Found by** the project's own tests, run as a whole.
