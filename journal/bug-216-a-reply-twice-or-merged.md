# 216: with no history, a reply showed twice, or two as one

**How it showed.** An editor wrote "yes" twice within a minute, with a reconnection between, and the source saw one. By reading, one whose acknowledgement was lost showed twice if the source's clock was over a minute slow.

**The cause.** A withheld history numbers nothing, so the source told a repeated reply by its words and its time.

**The fix.** Such a history begins with a new frame, `heard`: a hash of the last session's ID, and of how many of its replies the newsroom saw saved. The device that had that session finds the number by trying.
Whoever has only the codename learns nothing, which a plain count would not have kept.

**The tests.** `TestTwoRepliesOfTheSameWordsStayTwo` and `TestAReplyThatComesAgainShowsOnceWhateverTheClocks`. Both fail without the fix.

**The cost.** The tip line is version 2, and the source's folder version 3. Version 2 of the folder is read, and raised when it is unlocked.

**Attacked.** The newsroom spoke only of the session just before, so after another device's return the source still guessed. The head now lists up to eight sessions that may have had
a reply which is not yet seen saved, and `heard` has a mark for each, among random ones. A source that finds no mark of its own, in the same era, takes nothing for repeated.
`TestTwoRepliesOfTheSameWordsStayTwoAcrossAnotherDevicesReturn` failed before, and `TestASourceCanTellWhichRepliesComeAgainWhateverSessionsCameBetween` has the real repeats.
The frame, the source's head and the newsroom's changed within their new versions, which no release has had.

**Two more causes,** found by reading. A head that was made again from its spare had forgotten the earlier sessions, so the spare now has them: `TestASpareKnowsWhichSessionsHadWhichReplies`.
And a ninth session had no mark. But only the first on the list can have had a reply outside its history, since that takes a welcome that was seen saved, which empties the list.
So the others now know a repeat by the newsroom's own time: `TestAReplyShowsOnceHoweverManyReturnsHadIt`. No format changed.

**What is left.** Across a restore, words and times still decide: `TestAReplyShowsOnceAcrossARestore`, marked. The backup may know nothing of the session that had the reply, so no mark can help.
It would take a name on every reply, which is a new version of the tip line, and of the head that must then remember each source's version. That was not tried.
By reading, a ninth session may also show a reply twice if its time of day was blurred in between.
