# Bug 1213: after a lost answer, a later reply with the same words is dropped

**Found by** the second outside test of the clients.

**How it showed.** "Yes." was saved, though the page said it had failed. A second "Yes." emptied the box and was never sent.

**The cause.** The draft kept its `id` until a send succeeded, even once the box had been cleared.

**The fix.** Changing or clearing the text that was sent gives the draft a new `id`.

**The test.** "a reply whose answer is lost is saved once", in `drafts.test.js`.

**The cost.** An editor who types it again, in place of pressing *Send* again, may send it twice.
