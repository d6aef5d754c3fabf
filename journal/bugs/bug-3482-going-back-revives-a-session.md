# 3482: going back revived a session that was replaced, and showed it a withheld reply

**Found by** the outside test of going back.

**How it showed.** A reply waited for device A when the backup was made. The source returned on B, read it, and withheld the history. After going back, A was connected and shown the reply.

**Cause.** Going back ended a session only for a voiding or a deletion. The reply was already in the old session's stream, and replies are passed over only at a return.

**Fix.** It also ends a session that the log shows as ended or replaced, one whose choice it keeps, and one whose conversation the log has lost.

**Test.** `TestGoingBackRevivesNoSessionThatWasReplaced`.

**Cost.** Those sources must return with their codenames.
