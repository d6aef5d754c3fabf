# 1083: what an editor types during a send is dropped

**Found by** the outside test of the editors' screens.

**How it showed.** After Ctrl-Enter at a slow desk, the start of the next sentence never reached the box.

**The cause.** The box was read-only until the answer came, and was then emptied.

**The fix.** The box takes keys throughout. Once a text is saved, just that text leaves the start of the box, and the cursor keeps its place. If the editor has changed that part meanwhile, all stays.
A second send waits its turn, and takes what the box had when it was asked for.

Emptying the box at once was the other choice. A failure would then have to push text back in under the editor's hands.

**The test.** `lanternpost/browsertest/drafts.test.js`.

**The cost.** None.
