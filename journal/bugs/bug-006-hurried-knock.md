# 006: the check hurried a change of keys, but not its retry

**How it showed.** Seeds like 1031 failed with "they were changed 38 times in all", against a limit of 45, though every session worked.

**The cause** was in the check. It has keys fall due every 20 s in place of every hour, and left the retry after a lost knock at 45 s.
So each knock that a storm lost cost two changes, where in real use it costs 45 s of an hour.

**The fix.** `check/hurry.toml` hurries the retry too, to no less than 3 s. The limit of 45 has not moved.

**The test** is the check itself: seed 1031 now has 88 changes (one run). `TestPatchesStillFit` keeps the edit applying, and the plant `rekey-never` shows that the limit still bites.

**The cost.** None to the system.

**Found by** the outside review of 2100203, where it looked at faults.
