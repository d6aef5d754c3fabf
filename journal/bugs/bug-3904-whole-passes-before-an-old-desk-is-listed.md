# 3904: `whole` passes while a desk that went back to 84cdfc99 is still off the list.

**Found by** the second outside test of the changed cell. A desk was restarted on 84cdfc99 under an upgraded leader. `whole` passed, and the next desk was stopped within about 0.2 s. The list of two still stood, so nothing was saved while that desk was away. If an old desk is then elected, the cell stays down as in 3902. Two walks, of about 35 and 100 restarts, each met it once.

**Cause.** Only a desk's own report says that it waits for the leader to count on it again. An old desk neither says that, nor waits in `awaitSettledSet`.

**Open.** With a pause of 0.3 s or 3 s after `whole`, 15 rounds held, so the manual says to wait. The `proceed` of 84cdfc99 ends the stall, and this release's refuses.

**Fix to try.** Have `Admin.Status` work that out from the leader's `InSync`.
