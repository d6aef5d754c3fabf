# 181: two copies of the program could both hold the claim on a folder

**How it showed.** In a tight loop, 71 of 4,386 claims were shared. Two copies that share one can sweep each other's tips, as in [124](bug-124-a-second-copy.md).

**Cause.** A copy let its lock go, and then removed the empty folder, which another might just have locked. The next folder of that name was free.

**Fix.** The folder is removed while it is still claimed, and whoever gets a lock checks that it is on the folder that now has the name.

**Test.** `TestTwoCopiesNeverHoldOneClaim`. The claim has never been run on Windows or macOS.

**Cost.** None.

**Attacked.** Erasing also removed the folder from under a claim: that is [166](bug-166-erasing-broke-a-claim.md).

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
