# Bug 1521: a draft that is only touched after a lost answer is sent twice

**Found by** the test of the fixes to the editors' program.

**How it showed.** A reply was saved, and its answer lost. The editor pressed Enter, or typed a letter and took it back, and sent again. The source got it twice.

**The cause.** The fixes for 1213 and 1403 drew a new `id` at every keystroke after a failure.

**The fix.** The page decides when the editor sends. A box that says what it said, but for space at its ends, is a repeat, unless it has been emptied or typed over as a whole.

**The test.** "a reply whose answer is lost is saved once", in `drafts.test.js`.

**The cost.** None beyond those of 1213 and 1403.
