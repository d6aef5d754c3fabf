# Bug 1403: a failed reply that is corrected goes in two pieces

**Found by** the third outside test of the clients.

**How it showed.** "Come at 1" failed, and was made "Come at 11:30". The source got "Come at 1", and then "1:30".

**The cause.** The fix for 1322 repeated the unanswered text alone for as long as the box began with it.

**The fix.** Any edit after the failure that leaves other words (see 1521) makes the whole box a new message. So text is parted only where it would have been with no fault: after what was on its way while the editor typed on.

**The test.** "a reply that is corrected after a failure goes whole", in `drafts.test.js`.

**The cost.** If the first had been saved after all, the source gets both versions, each whole.
