# 620: an ended session dropped the saved bytes of streams that its source had given up

**How it showed.** A source was killed with 32 streams open, each with a tip that `WaitSaved` had confirmed. Its next run opened another, and `End` gave nil.
A service with `ResumeStreams` read one tip at once, and turned to the rest 20 s later. It got none of them. With no delay it got all.

**Cause.** Such streams are reset, and since [158](bug-158-making-room-dropped-saved-bytes.md) their saved bytes are read before the reset. But an ended session waited only for the unread bytes of streams that were not reset, and so was deleted after 15 s.

**Fix.** Behind `Accept`, it waits for the unread bytes of any stream. The same programs then read 32 of 32.

**Test.** `TestAnEndedSessionKeepsTheSavedBytesOfAStreamThatItsSourceReset`, which fails without it.

**Cost.** A service that neither reads nor closes a reset stream keeps that session in memory, as it already did with any other stream. It holds no seat.

**Found by** a tester of the library, on the real programs.

**Attacked** on three nodes, each a process. With `ResumeStreams`, 48 of 48 tips on reset streams were read 25 s after the end, though a node was killed, or paused, or all were restarted. Every session then left, as it did without that setting.
Strangers had 7.5 MB saved and reset in 90 sessions, at a `wick serve` whose server read, echoed, closed or never read, while a node was killed. No byte stayed, and neither did a seat.
A desk has a handler, and so does not use this rule; 60 such sessions left nothing there. A cell's retirement was not run. It waits for these sessions as for any with unread bytes. Nothing was found.
