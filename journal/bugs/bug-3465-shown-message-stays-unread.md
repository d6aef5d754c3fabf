# 3465: A message that was shown stayed unread if its receipt failed once

**Found by** the outside test of the editors' acts, by breaking the link for two seconds.

**Cause.** The receipt of 3074 was an image, whose failure nobody sees.

**Fix.** `desk.js` fetches it, and repeats it until the desk has answered. The image is left for browsers with no scripts.

**Test.** `browsertest/shown.test.js`: "a hidden tab marks nothing as read, and a receipt that fails is sent again".
