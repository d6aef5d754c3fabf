# 092: the record's judge took a new session's screen for the old one's

**How it showed.** Seed 21003 of `cells-restore` broke P42. The screen lacked what a restore had lost, and was stamped 3 ms before the end of the reconnection that brought it.

**Cause.** The judge went by the last return that had ended. The fault is the judge's.

**Fix.** A screen that is drawn during a reconnection which succeeds may lack what a restore had lost by then. It must still have all else that was known before the last return.

**Test.** `TestAScreenDuringAReconnectionMayBeTheNewSessions`.

**Cost.** None.

**A second reader** found that this also excused the old session's screens, for the whole of a reconnection. Those say that the session is over, and are now judged as before.

**Found by** a tester of the core, with the record.
