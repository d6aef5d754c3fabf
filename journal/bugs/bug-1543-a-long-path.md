# 1543: one long path keeps a whole bundle from opening

**Found by** the test of the fixes to the library and to `open`.

**Cause.** The fix for 1041 opened each file by its whole path, to sync it.

**Fix.** It goes through an `os.Root`, as the writing does.

**Test.** `TestAPathThatIsLongerThanTheSystemTakesIsOpened`.

**Cost.** None.
