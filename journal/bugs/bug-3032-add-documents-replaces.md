# 3032: *Add documents* dropped those that were added before

**Found by** the outside test of the source's pages. Of three photographs that were chosen one at a time, only the last went.

**Cause.** A browser replaces a file field's choice each time.

**Fix.** `live.js` keeps what the field had, and adds to it. The same goes for folders. A file that is chosen twice goes once. With no script the browser's own control is shown, which names what it holds.

**Test.** `kept.test.js`, "keeps the documents that were added before", in the program and the page.

**Cost.** None.
