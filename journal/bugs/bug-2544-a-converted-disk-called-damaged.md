# 2544: a converted disk was called damaged

**Found by** the record, seed 79090, `recent-upgrade-restore`, at 50ffff86. It broke P14.

**How it showed.** Three desks of 5bf3af76 were stopped in good order, one of them just after a pause of 12 s, and were converted and started. Six seconds later one that had not been paused logged "this node's copy is damaged: its records are not those that it saved".
It set its disk aside, joined as a new member, and served five seconds after that. Nothing had damaged it, and nothing was lost. By the manual, two such desks would stop the cell.

**Cause.** Not proved. The converter saves a sum of each disk's own records (`imagedisk.go`), and the alarm came just as the third desk had caught up. So we guess that the desk was sent the most advanced copy, and held that against the sum of the one that it replaced (`ownSum.compare`).

**Fix.** None.

**Test.** None but that run.
