# 3552: a second tab chooses again a file that the source had held back

**Found by** the second outside test of the pages, in Chromium and Firefox. It came with the fix of 3426.

**How it showed.** Three files are reviewed one at a time. The first is sent, the second is held back, and another tab is used during the third's review. Back in the first tab all three were chosen, and reviewed again as one bundle whose names are folded away.

**The cause.** `dropWhatIsSettled` (`lanternpost/source/site/static/page.js`) kept every file while any review showed.

**The fix.** A single file's review lists the paths that still wait, and the page keeps only those. Dropping them all at the first answer would lose the third with no word, which was 3426. A file counts as decided once the next screen shows, so one whose answer the other tab cuts short is chosen again, and reviewed again.

**The test.** "only the files that still wait are chosen again after a second tab", in `kept.test.js`.
