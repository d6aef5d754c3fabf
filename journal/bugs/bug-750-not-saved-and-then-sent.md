# 750: what a source was told could not be saved was sent after all

**How it showed.** A commit was written to the folder's log, and its sync failed. The source was told that Lanternpost cannot save here. The next opening, as by *Reconnect*, found that commit whole, and went on from it.

**Cause.** The bytes stay in the kernel's cache. In a browser whose storage is full they stay in `disk.js`, so there it is the usual way for a commit to fail.

**Fix.** A commit that fails overwrites its frame's length, and is then left out like one that was torn. That needs no room, and no sync.

**Test.** `TestACommitThatWasNotSyncedIsNotFoundByTheNextOpener`, which fails without it. It was not run in a browser.

**Cost.** None. A disk that reports a failure, saves the frame all the same, and loses the overwriting can still bring it back, so `ErrNotSaved` promises no more than it did. The source is therefore told that what it was sending may still go, and to look before sending it again: `TestWhatIsInDoubtIsNotToldAsCertain`.

**Attacked** on the real programs, with `strace` making a sync fail. After a restart the earlier build sent the tip, and this did not. By reading, a commit that rewrites the log still counts if only the sync of its folder fails. No browser was tried.

**Found by** a tester of the source's programs, by reading.
