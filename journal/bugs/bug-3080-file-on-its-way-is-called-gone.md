# 3080: A file that was on its way was called gone, so it went twice, or after *Do not send it*

**Found by** the outside test of the editors' screens, on a slow uplink.

**Cause.** A second press ended the first request, which left the file to the outbox and dropped its review.

**Fix.** A review keeps what became of its file, and presses take turns. A second *Send* is told the truth, and *Do not send it* is told that it is too late. The page says so from the first press, and the conversation lists its files that are on their way.

**Test.** `TestALaterPressIsToldWhatBecameOfAFile` and `lanternpost/browsertest/shown.test.js`.

**Cost.** None.
