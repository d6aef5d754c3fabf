# 3371: desks that are paused with all their clocks confirm until they next hear the authorities

**Found by** reading, while 3402 was mended. It is open, and was not run on the real programs.

**How it would show.** A virtual machine is paused, the cell is restored, and the machine wakes with no clock moved. It confirms until most authorities' next heartbeats, or a lease's 3 s.

Their own clocks also make that break a short one, so one archive then clears the lease. If that one has lost the claim, they confirm until their successor is in the view.

**The attempt.** The authorities' own times now end that within seconds. To end it at once, each write would need an answer from outside the cell, asked for after the write. That puts other organisations' links into every commit, and tells them when the newsroom writes. Not built.
