# 3552: a second tab chooses again a file that the source had held back

**Found by** the second outside test of the pages, in Chromium and Firefox. It came with the fix of 3426, and is open.

**How it shows.** Three files are reviewed one at a time. The first is sent, the second is held back, and another tab is used during the third's review. Back in the first tab all three are chosen. They are reviewed again, as one bundle whose names are folded away.

**The cause.** `dropWhatIsSettled` (`lanternpost/source/site/static/page.js`) keeps every file while any review shows.

**The fix to try.** Have the review's form list the files that still wait, and keep only those. Dropping them all at the first answer would lose the third with no word, which was 3426.

**The test.** None yet.
