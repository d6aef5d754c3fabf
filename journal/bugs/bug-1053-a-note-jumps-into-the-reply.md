# 1053: during a slow send the cursor jumps from the note to the reply

**Found by** the outside test of the editors' screens.

**How it showed.** An editor sent a reply, and began a note while the desk was still answering. The cursor moved to the reply's box in mid-word, and Ctrl-Enter sent the rest of the note to the source.

**The cause.** `compose` in `desk.js` focused its box when the answer came. On a page of earlier messages it also loaded another page then.

**The fix.** The focus moves only at the editor's own press. A page of earlier messages turns into the latest in place, with no load.

**The test.** `lanternpost/browsertest/drafts.test.js`, which holds the request back while it types.

**The cost.** None.
