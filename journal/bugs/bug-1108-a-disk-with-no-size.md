# 1108: `open --all-room` refuses a disk that reports no size

**Found by** the outside test of ordinary inputs.

**Cause.** No free blocks of no blocks was taken for full.

**Fix.** That is now unknown. `open` says so, and `--all-room` goes on.

**Test.** `TestAllRoomOpensOntoADiskThatReportsNoSize`.

**Cost.** None.
