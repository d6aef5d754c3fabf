# 3246: a restore that was killed on one desk kept the cell down

**Found by** the second outside test of the operator's tools.

**How it showed.** The cell was restored on another desk. The first exited at each start, since it could not remove its scratch folder.

**Cause.** The killed command had left that folder's files to root.

**Fix.** `setup.sh` gives them to the node, which removes them. A node that still cannot sets the folder aside, and the status names it.

**Test.** The outside test's script, which needs two users.

**Cost.** Root must remove a folder that was set aside so.
