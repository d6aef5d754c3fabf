# 3783: in a rolling upgrade, the cell waits for an earlier release's leader that has died

**Open. Found by** the outside test of the list without notes.

**How it shows.** A follower is upgraded, and the leader dies on 84cdfc99. If an upgraded desk is elected, nothing is saved until the dead one returns, on either release. `status` names it, and `wick cluster proceed` on an upgraded desk ends the wait.

**Cause.** That leader's set lists every desk. It may only be cut off, and would vouch for an old disk unless an archive had a note of its absence. This release writes no notes.

**What would mend it.** Keeping the notes for one release. Upgrading the leader first does not, since the lead then passes to another desk of the earlier release.

**Test.** `TestTheCellGoesOnWithoutALeaderOfAnEarlierRelease`, which is marked.
