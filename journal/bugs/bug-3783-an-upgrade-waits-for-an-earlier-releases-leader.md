# 3783: in a rolling upgrade, the cell waits for an earlier release's leader that has died

**Partly mended. Found by** the outside test of the list without notes.

**How it shows.** A follower is upgraded, and the leader dies or is stopped on 84cdfc99. If an upgraded desk is elected, nothing is saved until the dead one returns, on either release. `status` names it, and `wick cluster proceed` on an upgraded desk ends the wait.

**Cause.** That leader's set lists every desk. It may only be cut off, and would vouch for an old disk unless an archive had a note of its absence. This release writes no notes.

**Fix.** An upgraded desk that starts under such a leader takes the lead if every desk is heard, and empties the set before it serves. On the real programs, three upgrades with five crashes after each step never stopped the cell.

**Cost.** One more election. While a desk is down, such a start takes up to 3 s longer.

**What stays open.** A desk of the earlier release that regains the lead with no restart of an upgraded one, or keeps it because a desk was down. Only keeping the notes for one release would mend that. Upgrading the leader first does not, since the lead then passes to another desk of the earlier release.

**Test.** `TestANodeThatStartsRelievesALeaderOfAnEarlierReleaseWhileAllAreUp`. `TestTheCellGoesOnWithoutALeaderOfAnEarlierRelease` is marked.
