# 216, in part: with no history, a reply showed twice, or two as one

**How it showed.** An editor wrote "yes" twice within a minute, with a reconnection between, and the source saw one. By reading, one whose acknowledgement was lost showed twice if the source's clock was over a minute slow.

**The cause.** A withheld history numbers nothing, so the source told a repeated reply by its words and its time.

**The fix.** Such a history begins with a new frame, `heard`: a hash of the last session's ID, and of how many of its replies the newsroom saw saved. The device that had that session finds the number by trying.
Whoever has only the codename learns nothing, which a plain count would not have kept.

**The tests.** `TestTwoRepliesOfTheSameWordsStayTwo` and `TestAReplyThatComesAgainShowsOnceWhateverTheClocks`. Both fail without the fix.

**The cost.** The tip line is version 2, and the source's folder version 3. Version 2 of the folder is read, and raised when it is unlocked.

**Still open.** The newsroom speaks only of the session just before. If another came between, on another device or in a try that was erased, the source still guesses:
`TestTwoRepliesOfTheSameWordsStayTwoAcrossAnotherDevicesReturn`. The newsroom's head would have to keep the last few sessions' counts.
