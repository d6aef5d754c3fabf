# 2320: while two desks have very slow disks, the third's writes are not saved

**Open. Found by** `very-slow-disks`, in which two desks of three take 1.5 s for each sync. Its p99 was 22 s, against a limit of 8. Nothing was lost.

**How it showed.** One of the slow desks led, and kept the lead. Their groups took one or two syncs. The sound desk saved none for 12 s and more at a time, and the others took its shards.

**The cause.** Not proved. A leader sends no heartbeat while it syncs, and a follower gives up on it within a second, so the sound desk probably has no leader for most of the time. The slow follower's own timer stands still while it syncs.

**To try.** Send heartbeats from outside etcd's loop. Passing the lead to the sound desk may not do: a vote takes a sync, which is longer than that desk waits for one.

**The test.** None.
