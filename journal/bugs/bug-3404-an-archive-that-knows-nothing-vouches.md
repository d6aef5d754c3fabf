# 3404: an archive that knew nothing passed for a cold start's witness

**Found by** the outside test of the lease and the cold start.

**How it showed.** A machine went back to a snapshot, folder and all, and served while its bucket was down. So did three desks beside an emptied bucket. Each began a second history.

**The cause.** Any one archive with no objection was enough.

**The fix.** An archive vouches only if its log ends at one of the disks' last 60 beats, unless none has ever confirmed. A folder vouches only in a cell with no archive elsewhere. Otherwise every archive must answer, or the operator. Being on another file system is no proof: a snapshot takes all of a machine's disks.

**The test.** `TestAnArchiveThatShowsNothingVouchesForNoDisk`.

**The cost.** A cell that restarts while its only bucket is down waits, for that or for `proceed`. So does one whose only working archive is a minute behind. What is left is 3261.
