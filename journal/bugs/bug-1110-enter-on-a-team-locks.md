# Bug 1110: Enter on a team's button locked the conversation

**Found by** the outside test of the source's pages.

**How it showed.** The codename had to be typed again.

**Cause.** Enter presses a form's first button, which was Lock.

**Fix.** A hidden first button shows the same screen again, with the draft and the tick.

**Test.** "only sending chooses who reads" in `lanternpost/browsertest/readers.test.js`.

**Cost.** None.

**What failed.** A first button that is disabled. Chromium passes over it, and still pressed Lock.
