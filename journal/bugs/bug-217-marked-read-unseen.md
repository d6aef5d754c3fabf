# 217: *Mark read* cleared a tip that had never been shown

**How it showed.** Ticking a row holds the rows still. The source then wrote, and *Mark read* took that out of *Unread* too. By reading, *Mark as spam* hid a first tip in the same way.

**Cause.** Only deleting looked at what the row had shown.

**Fix.** Each row is looked at first. One whose source has written since is not marked read, and one that was shown empty is not marked as spam. The page says how many were kept.

**Test.** `TestMarkingRowsHidesNoTipThatCameSinceTheyWereShown`.

**Cost.** One more call for each such row.

**What is left.** A message that comes between that look and the marking, a matter of milliseconds on a sound cell, is still marked. The owner's own check would need a new call.

**Not a bug.** Opening a conversation with over 100 unread shows the last 100, under a link to the rest, and clears them all. *Unread* counts what has come since the editor looked.

**Found by** a tester of the clients, on the real programs.

**Mended further.** A row marked all as read, after a look in an earlier step. The outside record of clients' requests lost a tip between the two at its fifth try. A row now names what it showed, the owner marks just that, and `withoutNews` is gone. Spam is checked in the owner's step too. The tests are `TestReadingLeavesUnreadJustWhatTheSourceHasSentSince` and `TestMarkingRowsHidesNoTipThatCameSinceTheyWereShown`. It saves a call. See [the design](../acts-name-what-was-seen.md).
