# 3581: the advice of a refused going back lifts a restriction that the log still has

**Found by** the third outside test of going back. It came with the fix of 3561.

**How it shows.** Back up on Monday. A document arrives. Back up on Tuesday, and restrict the conversation. Go back to Monday, and then to Tuesday, which refuses and names `--undo ID`. With that, an editor who was shut out reads the tip. The advice says to restrict again, but nothing says what or to whom.

**The cause.** `refuseDoubts` (`lanternpost/goback/doubt.go`) asks for `--undo` over a missing document, and `--undo` also undoes the readers.

**The fix.** Where the log does not follow from the backup, `--undo` lifts no restriction that the log still has. The conversation is kept to "salvaged", and named, as any other is on which the two disagree.

**The test.** `TestSettlingADoubtLiftsNoRestriction`.
