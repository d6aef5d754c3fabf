# 3031: A second tab in the first minute destroyed the draft and the codename

**Found by** the outside test of the source's pages. Both tabs then asked for a codename that had never been shown.

**Cause.** The conversation's folder was under a codename that only the first tab's worker had.

**Fix.** [The codename comes first again](../codename-first.md). A tab that loses a new codename says to throw it away, and no longer that it was reloaded.

**Test.** `TestNothingIsKeptOrSentBeforeTheCodenameIsTypedBack`, and in `first.test.js` "a second tab, or a reload".

**Cost.** See that entry.
