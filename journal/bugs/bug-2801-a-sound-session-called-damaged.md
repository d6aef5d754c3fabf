# 2801: a node that had lost its shards called a sound session damaged

**Found by** the check, seed 30100, on overloaded processors.

**How it showed.** A node logged *the session's saved state is damaged* twice, just before and just after it logged that the others had taken it for dead. The next owner took the session up a second later, and nothing was lost.

**Cause.** Not proved. A shard is read through its daybook, as of the last group that was answered, and its keys, which may be of a later group. Once the shard is lost, the groups between are never answered, so a session can be read half old and half new. What is read of a lost shard was already thrown away, but only after the alarm.

**Fix.** A lost shard raises no such alarm. If the cause is another, the alarm will come again.

**Test.** None.
