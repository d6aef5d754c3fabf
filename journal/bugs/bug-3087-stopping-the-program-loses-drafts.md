# 3087: Stopping the program lost drafts, and the page said that it had not

**Found by** the outside test of the editors' screens.

**Cause.** Drafts are kept by the tab for one host, and the program's host is new at each start, on purpose.

**Fix.** Once the program does not answer, the page shows every draft of the tab to be copied, and the browser asks before it leaves. Keeping drafts in the folder would be a new store of clear text, which nobody has asked for.

**Test.** `lanternpost/browsertest/shown.test.js`.

**Cost.** None.
