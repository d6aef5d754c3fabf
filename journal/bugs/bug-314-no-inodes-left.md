# Bug 314: a disk with no inodes left was called damaged

**How it showed.** A lone desk's folder of documents used up the inodes with most of the blocks free. The node ended, and each start said that its data was damaged.

**Cause.** Only blocks were counted as room, and any refusal by etcd on a disk with room was taken for damage.

**Fix.** The last 32,768 inodes count as 128 KiB of room each. So the warning, the slowing of sources and the refusal of everything new all come as they do for blocks, while editors can still delete.
And a call that the system refuses, as under a quota, says that the data may be sound.

**Test.** `TestADiskWithNoInodesLeftIsNotCalledDamaged`. It needs root.

**Cost.** The last 2,048 inodes are not given to sources.

**Found by** the outside review of 2100203, where it looked at the store.
