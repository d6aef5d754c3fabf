# 124: after a second copy of the program, a tip was swept away

**How it showed.** A second copy reconnected and was closed. The first then resumed in a subfolder that the settings no longer named, and the next unlocking erased its unsent tip.

**The cause.** A program acted on the settings that it had read when it was unlocked. So it would also have dropped a constant pacing that the other copy had chosen.

**The fix.** Before a reconnection or a change of pacing, and again before a new session is adopted, the settings are read. If they have changed, the conversation is locked.

**The test.** `TestAProgramNeverActsOnSettingsThatAnotherCopyHasChanged`, which fails without the fix. The first case now passes.

**The cost.** The codename must be typed again.

**Attacked.** Three things gave way. Unlocking read the settings before it stretched the codename, so a tip that another copy wrote in those seconds, after reconnecting, was swept away.
Unlocking swept the subfolder of another copy's reconnection. And two copies could both begin in one empty folder.
Now a copy claims the folder while it opens, begins or replaces the conversation (`source/claim.go`), and reads the settings again once it has. Another waits 10 s, and is then refused.
Erasing waits for nobody, and settings that are saved behind it are removed again. The tests are in `copies_test.go`; the first three failed before.
The claim on Windows compiles, and has never been run. A disk that has no locks keeps nobody out.

**Found by** the outside review of 2100203, where it looked at the source's side.

**A claim that fails now refuses.** Any error but a missing folder counted as a claim that was held. `TestAFolderThatCannotBeLockedIsNotClaimed`. A disk with no locks could not hold a session anyway, whose log takes a lock at each commit. Windows and macOS have still not been run.
