# 095: the check's trial of unreadable sectors failed by its own fault

**How it showed.** `go run ./check run 31201` ended in its fifth round with "the check itself failed", since `sketches` could still be read. It gave no verdict.

**Cause.** The trial was wrong. It moved each round's block to the disk's last. If a node was hit again while an earlier file still had that block, `e2fsck` gave one of the two a copy, and the new file could be read.

**Fix.** Each round takes a later one of the last five blocks, and cuts the disk off from there. The dice, the times and the limits are the same.

**Test.** Seed 31201 then held, with 6 faults and 4,250 messages.

**A second reader** found it as strict. On a bare image with five files, the old steps left the first file's block unreadable in all five rounds. The new ones made just the chosen block unreadable in each, and it read as zeroes afterwards.
The trial still fails if the file can be read.

**Cost.** None.

**Found by** a tester of the core, with the check.
