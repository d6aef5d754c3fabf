# K14: an old disk started without the nodes that had joined since

**Found by** reading, and then shown on the real programs by the outside check of the record.

**How it showed.** A lone desk grew to three. Its disk then went back to a snapshot from when it was alone, beneath the same kernel, and it started while no archive answered. It served a second history.

**Cause.** A cold start asked for an archive only if its disks looked old, copied or rebooted. A snapshot need look like none of those.

**Fix.** Every start by all the nodes checks the log's head in one archive, or waits for `wick cluster proceed` (`replica/head.go`). If that archive shows the disks to be old, they are refused even if it fails a moment later. `add` is refused while every archive is down, since no log would show the new node.

The wait's message now gives each archive's own error. The leader's says that an archive which was put back takes no note, where it asked for "an archive to answer" (U4).

**What is left.** An archive that was emptied or put back objects to nothing. So the disks pass if that one answers, and the other is down.

**Test.** `TestEveryColdStartWaitsForAnArchive`, `TestNoNodeIsAddedWhileEveryArchiveIsDown`.

**Cost.** A cell with no leader does not start while every archive is down. Each cold start lists an archive once more.
