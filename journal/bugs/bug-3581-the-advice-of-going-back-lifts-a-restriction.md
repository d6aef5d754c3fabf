# 3581: the advice of a refused going back lifts a restriction that the log still has

**Found by** the third outside test of going back. It came with the fix of 3561, and is open.

**How it shows.** Back up on Monday. A document arrives. Back up on Tuesday, and restrict the conversation. Go back to Monday, and then to Tuesday, which refuses and names `--undo ID`. With that, an editor who was shut out reads the tip. The advice says to restrict again, but nothing says what or to whom.

**The cause.** `refuseDoubts` (`lanternpost/goback/doubt.go`) asks for `--undo` over a missing document, and `--undo` also undoes the readers.

**Why it is not undone.** 3561 and 3565 deleted confirmed tips with no word from the operator.

**The fix to try.** Where the log does not follow from the backup, still keep an undone conversation to those whom both admit. List each one that was undone.

**The test.** None yet.
