# 3802: after one stall, uploads crawled for as long as commits stayed slow

**Found by** the outside test of the cell at its limits. With wide links, syncs of 0.2 s and one stall of 4 s, an upload fell from 87 KB/s to 3, and stayed there.

**Cause.** The stall left the pool of [3043](bug-3043-three-uploads-stop-the-cell.md) at 32 KiB. It grew only at a quick commit, by a bar that knew nothing of the disk and rose by 300 ms in ten minutes.

**Fix.** The bar allows for the disk, as that for a jam does. Both allow 16 syncs: with four, a lone desk with syncs of 0.3 s, whose commits took 2.4 s, still crawled. For any other cause it rises by 10 ms a second until commits are under it. The pool grows by the time that has passed, since slow commits are timed less often.

**Test.** `TestUploadsRecoverFromAStallThoughCommitsStaySlow`.

**Cost.** A standing queue that uploads do cause is also let grow, until the next jam halves the pool. On slow disks a jam is noticed later, by twelve syncs.
