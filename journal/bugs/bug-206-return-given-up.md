# 206 and 207: which of two returns is the later

**How it showed.** A return that its source had given up ended the session in use (206). After one node's clock had been ten minutes ahead, returns were failed for ten minutes (207).

**Cause.** A return is refused if the conversation's session was accepted clearly later than itself. That went by when its hello was read, which 3a7307e mended
(TestAReturnThatSaysHelloLateEndsNoLiveSession), and it believed any stamp.

**Mend.** A stamp that is in the future by the node's own time counts for nothing. TestAClockThatWasAheadKeepsNoReturnOut failed without that.

"Clearly" is 3 s, since nodes' times can differ by 2, so a quicker retry could still be ended. So could any, if a clock was wrong. The source's program waited 6 s after a return was given up,
which did nothing for another program, or for ours if it was started again.

## Without clocks

A return now takes the place of an open session only once its own source has saved a frame that was written after that session was seen in the line (`hail.go`). A source that gave the return up before it opened
that session cannot have. If another session has come last in the line meanwhile, the source is asked again. The frame is a `heard` with no marks, which every source's program already takes.
The program's wait is gone, with its test.

TestAReturnThatWasGivenUpAMomentAgoEndsNoLiveSession, with the clocks a second and ten minutes out either way, failed without that. TestAnAnswerToAHailEndsNoSessionThatOpenedAfterIt has the second asking.

**Cost.** A return to a conversation whose session is open takes a round trip and two commits more. One that was given up holds its seat until it is evicted, as any that has no conversation does.
There is a new call, `newsroom.hail/1`, and a record, `id/hail`, that lasts while a return joins. Returns wait while their session's owner is a desk that lacks that call.

**Not built.** Asking the open session instead would refuse a source that moves to a second device while the first still runs, which is promised to work.

**Found by** the outside review of 2100203, where it looked at faults and the project's own admissions.
