# 1269: a folder that another copy has taken is called a full disk

**Found by** reading, in [the refused work](../refused-work.md).

**How it showed.** A source was told to check that the disk has room, or got no words in their language, when another copy of the program had opened the folder.

**The cause.** `Describe` did not know `folder.ErrTaken`.

**The fix.** It says that another copy is using the folder.

**The test.** `TestAFolderThatAnotherCopyTookIsNotCalledAFullDisk`.

**The cost.** None.
