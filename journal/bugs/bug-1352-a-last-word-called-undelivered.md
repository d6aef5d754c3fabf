# 1352: a last write and `Detach` in one step left the box reporting a loss

**Found by** the outside test of the library's fixes.

**How it showed.** The source read the word and ended well. `Node.Status` of the box said that not all was delivered.

**Cause.** The box's tomb took bytes that were on their way for lost.

**Fix.** Of a session that runs on, it reports only what is known to be lost.

**Test.** `TestALastWordOnItsWayIsNeitherLostNorSavedToTheBox`.

**Cost.** The box never learns whether that word arrived, so its `Delivery` does not say *saved*. The session's own status does.
