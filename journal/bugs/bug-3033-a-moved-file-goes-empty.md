# 3033: A file that was moved after it was chosen went as an empty one, with a receipt

**Found by** the outside test of the source's pages. The review said "0 bytes".

**Cause.** Chromium gives a missing file the size 0, so nothing read it, and nothing met an error.

**Fix.** A file of size 0 is read too. Any failure to read a chosen file is refused with its name, and the message stays in the box.

**Test.** `kept.test.js`, "refuses a file that was moved", and "rewritten during its review".

**Cost.** None.
