# The source's folder

**The problem.** A source syncs before it acknowledges, and before its application sees a reply, so the
sync is inside the reply wait. The lab puts thousands of sources in one process, which may have 20,000
descriptors and needs two sockets for each. That rules out any database that keeps its file open.

**Rewrite, or append.** `BenchmarkCommit`, 300 bytes, on ext4, on a busy machine. For the second row the
condition for a rewrite was made always true.

| | one source | 32 at once |
| --- | --- | --- |
| append to a log: one sync | 0.54 ms | 22,600 a second |
| write a new file and rename it: two syncs | 3.4 ms | 3,600 a second |

So it appends, and rewrites once the log is twice its contents and 32 KiB. All values stay in memory,
which suits a conversation and would not suit a large archive.

**Opening always rewrites.** That one rule does three jobs. It drops a torn tail. It makes sure that what
was read is on the disk, where after a failed sync it might be only in the kernel's cache. And it draws a
new salt, which fences out the last opener: each commit checks the salt, under a lock held just for that
commit. A lock for the whole session would need a descriptor. So a second program is not turned away. It
takes over, and the first fails at its next commit, having acknowledged nothing.

**Torn or damaged.** A bad frame with a good one after it is damage, and is reported. A bad last frame is
taken for a commit that never returned. If it was in fact acknowledged, the folder cannot know. The
streams' checksums then fail the session openly, unless the bytes had yet to leave: see [172](bugs/bug-172-a-last-commit-taken-for-torn.md), which mends that.

**Erasing** overwrites the salt before it unlinks, so that the key no longer opens whatever is left. A disk
that remaps its blocks may keep the old salt, and any disk may keep the logs that rewrites replaced, each with
a salt of its own. Against that there is only the key.
