# 1315: a link is taken for the home folder

**Found by** the test of the source's fixes. With a home of `/home/user`, a link that ended in `/home/user-guide` was held back.

**Cause.** The fix of [1063](bug-1063-a-home-path-beside-punctuation.md) took a hyphen for the end of a name.

**Fix.** A hyphen or an underscore continues it.

**Test.** `TestTheHomeFolderIsFoundWhateverTouchesIt`.

**Cost.** None.
