# 206 and 207: which of two returns is the later

**How it showed.** A return that its source had given up ended the session in use (206). After one node's clock had been ten minutes ahead, returns were failed for ten minutes (207).

**Cause.** A return is refused if the conversation's session was accepted clearly later than itself. That went by when its hello was read, which 3a7307e mended
(TestAReturnThatSaysHelloLateEndsNoLiveSession), and it believed any stamp.

**Mend.** A stamp that is in the future by the node's own time counts for nothing. TestAClockThatWasAheadKeepsNoReturnOut failed without that.

"Clearly" is 3 s, since nodes' times can differ by 2, so a quicker retry could still be ended. The source's program now waits 6 s after a return is given up
(TestAReturnComesClearlyLaterThanOneThatWasGivenUp). To have the newsroom ask the source for a sign of life would need no clock, but a new frame, and was not built.

**Cost.** That wait. While a stamp is in the future, a return that was given up is not kept out.

**Still open.** Another program, or ours if it is started again at once, can open its next session sooner (TestAReturnThatWasGivenUpAMomentAgoEndsNoLiveSession, marked).
