# 122: a file that changed at the question was sent in part

**How it showed.** Of a file that grew to 17,015 bytes while its warnings were read, the newsroom had 15, and the source had a receipt.

**The cause.** The size was taken before the question, and the bytes after it.

**The fix.** The file is hashed before its inspection. The copy is refused unless it has that hash, and the name still leads to the same file, of the same size and time.

**The test.** `TestAFileThatHasChangedSinceItsCheckIsNotRead`, which fails without the fix. The first case now passes.

**The cost.** The terminal reads each file once more.

**Found by** the outside review of 2100203, where it looked at the source's side.
