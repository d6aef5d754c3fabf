# 1571: while syncs are slow, at times no reply is saved

**Found by** `TestRuns/sites_and_leaders`, in at least 3 runs of 9, with the race detector and without.

**How it showed.** Every disk of the cell takes 150 ms to sync, for 6 s. No reply that was begun in the middle 4 s was saved, and the longest waited 11 to 13 s. In runs that pass it waits 6 to 7.

**Cause.** There are three, found by dumping the desks' and the editors' goroutines every 0.7 s of the slow spell.

1. *A group that took over a second was taken for lost.* Its answer was thrown away, and the whole window sent again. The patience went back to a second at each success, so groups took 1.8 s where they needed 1.0.
2. *A read of the latest state is given up likewise,* in `Replica.awaitLatest`, and joins the next round. Most of the waiting is there. A first reply needs three such reads before its commit, two of them for the lab's own questions.
3. *The runs in which no reply is written are the lab's fault.* Its four editors make their accounts and sign in during the warm-up of 9 s, at two passphrase hashes each. On a busy machine they are still hashing when the disks turn slow.
   With the whole run on one processor they had signed in only after a minute. No reply was begun before that, and all arrived after it. One run showed this; the first failures' records were not kept.

**Fix,** of the first. A try gets three times as long as the last one took, or the time of 16 syncs, up to 8 s.

**Cost.** On a slow disk, a group that really is lost under one leader is sent again later.

The slowness itself was etcd's, and is mended: see [one-sync](../one-sync.md). A read now takes about one sync.

**Open.** For the third, the lab's clock would have to wait for its editors.

**Wrong guesses.** Running fewer of the lab's runs together did not help, nor did leaving out the detector. Deletions do not force etcd to flush: they are saved as tombstones.

**Tests.** `TestAGroupIsNotSentAgainForADiskThatIsOnlySlow`. `TestRuns/sites_and_leaders` stays marked for that one message. Its other checks still fail it.
