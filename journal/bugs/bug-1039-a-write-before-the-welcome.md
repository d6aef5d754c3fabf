# 1039: a write just after `Dial` with `Replace` was confirmed and lost

**Found by** the outside test of the core.

**How it showed.** `Update` returned nil. After a close, the next `Dial` called the folder damaged.

**Cause.** Only a comment forbade streams before the welcome. They were saved in a state that had no keys.

**Fix.** `Tx.Open` gives `ErrNoRoom` while the session opens, unless it is handled early, and `OpenStream` waits. A folder that already has such a state opens, and its bytes go in a new opening.

**Test.** `TestAReplacingSessionTakesNoBytesUntilItIsOpen` and `TestBytesThatWereSavedBeforeTheWelcomeAreDelivered`. Both fail without the fix.

**Cost.** A program that opened a stream in an `Update` at once must try again after `Changed`, as for any `ErrNoRoom`. A repaired folder opens in cell 0 unless `Config.Cell` is set.

**Tried, and left.** To take the bytes would make them early data, which a service may see twice, without the consent of `HandleEarly`. To refuse writes as well would break a stream that was opened early, whenever its opening starts again.
