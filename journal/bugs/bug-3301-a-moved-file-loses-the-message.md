# 3301: In the program's page, a file that was moved after it was chosen lost the message

**Found by** the test of [3033](bug-3033-a-moved-file-goes-empty.md). Chromium put its own error in the page's place.

**Cause.** The browser reads the files only once it has left the page.

**Fix.** `guard.js` reads a byte of each file first. If one fails, the form goes without its files, and the program names that one. With no script the browser's error remains.

**Test.** `kept.test.js`, "the program refuses a file that was moved".

**Cost.** One read of each chosen file before the form goes.
