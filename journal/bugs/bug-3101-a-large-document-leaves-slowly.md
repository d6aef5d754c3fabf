# 3101: A large document took minutes to leave the archives

**Found by** the outside test of services and inputs.

**How it showed.** At 0.2 s a request, 99 MB took 81 s.

**Cause.** Its parts were deleted one at a time.

**Fix.** Sixteen go at once, and the deletion is timed by its progress. Not every store has DeleteObjects.

**Test.** `TestPartsAreDeletedSideBySideAndMayBeGoneAlready`.

**Cost.** None. At 50 ms a request, 16 GiB still take over three minutes.
