# 3521: One `reconnect` on a full disk, after a session had ended, and it never worked again.

**Found by** the outside test of the faces of a source's program. Every later one gave "the session or stream is closed here".

**Cause.** The fix of 3066 asked the session's `Err`, which gives only why it first ended, and not that it has since stopped or been closed.

**Fix.** `reopen` tries an empty step, and goes by that error.

**Test.** `TestAPhoneReconnectsAfterAReconnectionThatItCouldNotSave`.

**Cost.** One empty step for each `Reconnect`.
