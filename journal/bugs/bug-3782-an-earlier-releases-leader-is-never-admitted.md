# 3782: in a rolling upgrade, an earlier release's leader that crashes is never admitted again

**Found by** the outside test of the list without notes.

**How it shows.** A follower is upgraded, and the leader crashes and comes back on 84cdfc99. All three desks run, and nothing is saved.

**Cause.** That leader's set lists all three, so an upgraded leader waits for each. An admission takes a commit, and 84cdfc99 never asks a leader to give way.

**Fix.** A leader that is asked for admission by a desk that holds it back gives way unasked, under rule 3 of [the list](../the-list-without-notes.md). The desk's report says how long it has been stopped, which shows whether that was since before the election.

**Test.** `TestALeaderGivesWayUnaskedOnlyToANodeThatWasStoppedAtItsElection`. It fails too if the leader believes a desk that has restarted between two calls.

**Cost.** One more election. If the desk stays dead, the cell waits for `proceed`: it may only be cut off, and would then vouch for an old disk, since this release writes no note.
