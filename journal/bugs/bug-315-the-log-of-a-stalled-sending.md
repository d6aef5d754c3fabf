# Bug 315: the leader's log had no bound while a follower stalled

**How it showed.** A follower froze as it was sent the spool. The leader kept all 288 MiB that were then written, where the bound is 96.

**Cause.** No entry was dropped from memory during a sending, which may wait for ten minutes.

**Fix.** During a sending the bound is only higher, by the size of the spool and at most 512 MiB. Once the entries that the follower would need next have been dropped, the sending is given up, and begins again.
That covers a frozen process, a hung disk, a learner and a slow link alike.

**Test.** `TestTheLeadersLogStaysBoundedWhileAFollowerStalls`. In the first case the leader now keeps 118 MiB, as much as the other follower.

**Cost.** A follower cannot catch up for as long as more than that bound is written during each sending.

**Found by** the outside review of 2100203, where it looked at the store.

**`status`** now says how many writes such a follower lacks, and that its disk or link is too slow if that keeps growing (`TestANodeThatIsFarBehindIsToldHowFarAndWhy`).

**Later,** uploads were made to wait for such a follower. Once the cell has written 12 MiB more than half of what a sending has carried, the leader says so in its signs of life, and no desk grants more (`replica/outrun.go`). A sending that stands still holds nothing back.
The test is `TestEveryNodeHearsThatTheCellOutrunsOneThatIsSentTheSpool`. So uploads keep to half the pace of the slowest desk that is being sent the spool. Chat is not held back, and a link too narrow for chat alone still never catches up.
