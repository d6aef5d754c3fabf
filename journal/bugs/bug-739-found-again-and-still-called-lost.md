# 739: what the newsroom had got back was still called lost

**How it showed.** The archive lost part of a history, and the source was told. After `restore --archive-only` and a reconnection, each message showed twice: as saved, and as no longer there. Every run exited with 1.

**Cause.** Only what was sent after the latest reconnection could make up for a loss.

**Fix.** So does what a return brings that the session before it lacked, each for one. A reply must also have its number.

**Test.** `TestWhatWasLostAndHasComeBackIsNoLongerCalledLost`, which fails without it. The first case now passes on the real programs.

**Cost.** None. It is not done with no history, or after a session that found the archive down, where an older message of the same words could hide a loss. The mark then stays until the message is sent again.

**Attacked** on the real programs: a lost "yes" stays lost while an older one comes back at every return. By reading, one limit: a device that never had the older one, because the archive had lost it, takes it for its own lost one if only the older is then restored.

**Found by** a tester of the source's program, on the real programs.
