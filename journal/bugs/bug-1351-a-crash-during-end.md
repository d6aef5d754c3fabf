# 1351: a crash during `End` failed a session that had lost nothing

**Found by** the outside test of the library's fixes.

**How it showed.** Of 12 sources that were killed during `End` and run again 20 s later, 5 and then 7 had `ErrUnconfirmed`.

**Cause.** Since [1042](bug-1042-an-aborted-session-ended-well.md) only a reply agrees to a close, and the intake forgot the session after 15 s.

**Fix.** It keeps [a last reply](../a-last-reply.md).

**Test.** `TestASourceThatStopsDuringItsEndLearnsLaterThatItWasGood`, which restarts the service too.

**Cost.** See that entry.
