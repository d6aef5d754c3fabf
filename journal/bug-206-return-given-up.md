# 206 and 207: which of two returns is the later

**How it showed.** A return that its source had given up ended the session in use (206). After one node's clock had been ten minutes ahead, returns were failed for ten minutes (207).

**Cause.** A return is refused if the conversation's session was accepted clearly later than itself. That went by when its hello was read, which 3a7307e mended
(TestAReturnThatSaysHelloLateEndsNoLiveSession), and it believed any stamp.

**Mend.** A stamp that is in the future by the node's own time counts for nothing. TestAClockThatWasAheadKeepsNoReturnOut failed without that.

**Cost.** While a stamp is in the future, a return that was given up is not kept out.
