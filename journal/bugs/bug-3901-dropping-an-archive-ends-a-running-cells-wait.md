# 3901: Dropping a dead archive in a running cell lets replaced desks confirm writes.

**Found by** the second outside test of the changed cell. Three desks were paused, and an ordinary restore replaced them. One bucket went back to before its claim, and the other was down. The old desks woke, and rightly confirmed nothing. Once the dead bucket was dropped, one desk at a time, they confirmed writes that the restored cell will never have, in 2 runs of 2. A lone desk goes on waiting. So 3841 is half mended.

**Cause.** By reading: `CheckNoneDropped` is only in `awaitHead`. A desk that a leader admits never meets it, and `Lease.Listed` then takes the one archive in its file for every archive.

**Open.** It takes three faults and an edit. The manual says to end the wait before the edit, and no longer that the cell goes on waiting after it.

**Fix to try.** While the record names an archive that the file lacks, give `Listed` and `Renew` a zero time for it. Keep that name in the record until the lease has been cleared.

**Test.** `TestToDropAnArchiveNodeByNodeLetsNoReplacedCellConfirm`, marked.
