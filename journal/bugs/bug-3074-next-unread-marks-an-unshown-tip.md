# 3074: *Next unread*, pressed twice, marked a tip as read that was never shown

**Found by** the outside test of the editors' screens, on a slow link.

**Cause.** A conversation was marked while its page was being made, and a browser may abandon that page. A click on another row, and a live page's refresh, did the same.

**Fix.** A browser's page carries a receipt: a hidden image, whose request marks what that page showed. It works with no script. A client that sends no `Sec-Fetch-Dest` fetches no images, and is marked at once as before. A flag on the redirect of `/next` was weighed, and would have left the rows and the refresh.

**Test.** `TestNothingIsMarkedAsReadBeforeItWasShown`, which is seeded, and `lanternpost/browsertest/shown.test.js`.

**Cost.** One more request for a page with news, which no longer waits for its mark. A browser that loads no images leaves it unread.
