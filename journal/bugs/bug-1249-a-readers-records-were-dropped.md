# 1249: a reader's `Update` succeeded, and its records were dropped

**Found by** the second outside check of the record.

**How it showed.** The very next step found nothing.

**Cause.** To save no session, `source.changes` left out the records too.

**Fix.** It leaves out only the session's state.

**Test.** `TestAReaderKeepsARecordOrRefusesIt`.

**Cost.** None.
