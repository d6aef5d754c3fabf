# 3902: In an upgrade, an old leader never admits an upgraded desk that is on the list.

**Found by** the second outside test of the changed cell. One desk was upgraded, and led. An old follower was cut off for 5 s, and the leader stopped or crashed. Then all three ran, and nothing was saved, in 3 runs of 3. The upgraded desk and the old leader each waited for the other, and `proceed` said that no node waits for it.

**Cause.** The upgraded leader's list has no book, so 84cdfc99 can write no note, and it has no `giveWay`. `proceed` looks only for its own release's text, and knows only `wick.proceed/2`.

**Open.** Restarting the old leader mends it, in 3 runs of 3. The changelog says so.

**Fix to try.** In `askToGiveWay`, if the leader answers NoMethod, lists this desk and is waiting, depose it by `jump` with a drawn block, and make a start by all in the gap. Or write no list while a voter is of the earlier release.
