# 2165: an intake node went over its memory when a site was lost

**Open. Found by** one full-size run of `site-lost`, which exited 3. The cause is not known.
[Full size, after the step to level 7](../full-size-level-7.md#with-the-archives-log) has the run and its command.
[One beat](../one-beat.md) has an earlier takeover in the surge that went over the same limit.
