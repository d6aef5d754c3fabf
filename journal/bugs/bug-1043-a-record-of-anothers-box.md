# 1043: a session with no box was given a box's record

**Found by** the outside test of the core.

**How it showed.** After a failed `Attach`, or a `Detach`, `Tx.Get` still gave the box's value.

**Cause.** The copy of a step's first read was kept by key alone.

**Fix.** It is kept by owner and key: see [1040](bug-1040-a-detached-session-wrote-its-box.md). A step whose box is not yet the session's keeps no copy.

**Test.** `TestStepsInAnyOrderHaveTheRecordsOfTheirBoxAndNoOthers`, a seeded test against a plain model, with restarts. It fails without the fix.

**Cost.** One more read after an attachment.

**Tried, and left.** The owner in the key was not enough. A failed `Attach` left a copy, the box changed, and the next `Attach` read the old value. `TestABoxHasOneSessionOfItsOwnShard` caught that.
