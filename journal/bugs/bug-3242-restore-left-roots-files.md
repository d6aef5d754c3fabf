# 3242: a plain service never served after `wick cluster restore`

**Found by** the second outside test of the operator's tools.

**How it showed.** The restore ran as root. The node could not list the claim's directory in either archive.

**Cause.** Only the spool was given to the node's user.

**Fix.** Whatever root writes in an archive's folder goes at once to the owner of the directory that it is in. That holds for a desk's commands too.

**Test.** `TestWhatRootWritesBelongsToTheArchivesOwner`.

**Cost.** Under root, three more system calls for each object.
