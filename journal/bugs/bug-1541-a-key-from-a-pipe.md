# 1541: `open --key` from a pipe calls the right key wrong

**Found by** the test of the fixes to the library and to `open`.

**Cause.** The fix for 1099 read the file twice, and the first reading drained the pipe.

**Fix.** It is read once. The check for a locked file is now in `settings.ReadText`, and so holds for every file of keys.

**Test.** `TestAKeyIsReadFromAPipe`.

**Cost.** None.
