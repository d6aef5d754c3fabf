# K34: two searches call themselves incomplete with no fault

**Found by** record 8141 `cells-upgrade-restore`, in [the refused work](../refused-work.md).

**How it showed.** Both were at one desk, while fifteen runs shared 19 cores.

**The cause.** Not known. They may have run out of time.

**Not mended.** Nobody has explained it.

**The test.** That seed, by timing.
