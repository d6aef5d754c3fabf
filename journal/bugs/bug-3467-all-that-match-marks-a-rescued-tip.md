# 3467: *All that match* marked as read a tip that it had neither shown nor counted

**Found by** the outside test of the editors' acts: a colleague took one tip out of *Spam* and put another in, so the count held.

**Cause.** Such a row is held to the page's date by its version, which a mark as read does not look at.

**Fix.** A mark as read spares a row beyond the page that has been filed since, and says so.

**Test.** `TestAllThatMatchLeavesUnreadWhatHasLeftSpamSince`.
