# 740: a program whose folder was taken over was told that its session had failed

**How it showed.** A program waited for an answer while a second dialled its folder. Six times of six it got `ErrFailed`, "open a new one", where `Config.Dir` promises `ErrNotSaved`. The session was sound, and the second ended it in good order.
A program that believed it, and erased the folder to begin again, destroyed the other's session.

**Cause.** The service tells the first that a newer copy has been used, just as it tells a real old copy. Saving that verdict fails only in a folder that was taken over. But it was reported before the save, and whatever became of that.

**Fix.** That verdict, and the one that the service no longer has the session, count only once they are saved. The same programs then gave `ErrNotSaved`, six times of six.

**Test.** `TestAVerdictOnAFolderCountsOnlyOnceItIsSaved`, which fails without it.

**Cost.** An old copy hears of its failure one write later. If its disk is full, it hears of that first.

**Found by** a tester of the library, on the real programs.

**Attacked** on the real programs. Twelve old copies wrote, and then ended, closed or aborted, while their saves were held up, and for six those then failed. No call hung. Each gave `ErrFailed` if the verdict was saved, and otherwise `ErrNotSaved`, and the next `Dial` failed openly.
Twelve takeovers of a program that was writing gave `ErrNotSaved`, and 34 between two tabs of Chromium lost nothing. A program that aborted or ended a session after losing its folder was still told that it was over: see [741](bug-741-an-end-that-was-never-saved.md).
