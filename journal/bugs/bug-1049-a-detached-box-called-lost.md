# 1049: a detached box was said to have lost saved bytes

**Found by** the outside test of the core.

**How it showed.** `Node.Status` gave `Failed` and `Forgotten`, though nothing was lost.

**Cause.** `Detach` wrote no tomb, so the box looked like what a salvage leaves.

**Fix.** `Detach` saves a tomb in its own commit, by the code that a retirement uses. It says how the session ended, or *closed* if that runs on. An empty box gets none.

**Test.** `TestADetachedBoxHasEndedAndAnEmptyOneLeavesNothing`, which fails without the fix.

**Cost.** A look for one record at each `Detach`. A box that was detached before this fix cannot be told from a salvaged one, and keeps that status until it next has a session. Its records are whole.
