# 1101: unchanged files on FAT or exFAT are said to have changed

**Found by** the outside test of ordinary inputs.

**Cause.** A file had to keep its number, which such disks do not do.

**Fix.** The number no longer counts. Kind, size, time and hash still do.

**Test.** `TestAFileThatHasOnlyANewNumberHasNotChanged`.

**Cost.** None.
