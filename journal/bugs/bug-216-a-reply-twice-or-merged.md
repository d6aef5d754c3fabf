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

Two of one second were then taken for one: [233](bug-233-two-replies-in-one-second.md).

## Across a restore

**How it showed.** A backup had a reply that had yet to arrive. The source then took that and another, the newsroom was restored, and the source saw the first twice. It did so on the real programs too.

**The cause.** The source compared only its last session's last replies with the history's first. A restore brings back one from the middle, or from any earlier session.

**The fix** is in `lanternpost/source/repeats.go`. It was thought to need a name on every reply, on the wire. But a reply that came by itself was written while its session had the conversation,
so a backup that has the reply has that session, and gives it a mark. Any other came in a history, with the newsroom's time. So the source keeps, as each reply's ID, its session, era and place, and compares all that it has.
If the restore has also undone the choice, the whole history comes back, and words alone decide. Replies that came after a repeated one, and are not repeated, are shown as lost, so that the rest stay in order.

**The tests.** `TestARestoreShowsNoReplyTwiceWhicheverSessionHadIt` failed without the fix in each of its four stories. `TestAReplyShowsOnceAcrossARestore` was marked, and had a case that was thought not to come about:
a reply that came by itself, whose session has no mark. It now has the other cases, and also asks that a new reply of the same words stays apart.
A second reader found one way to that case, which is now closed: [237](bug-237-a-reply-twice-after-a-late-choice.md).

**The cost.** No format changed. A source's sealed settings now name its earlier sessions. Replies that an earlier release has kept from sessions before its last have no such ID, and may still show twice.

**As with a whole history,** a reply that a restore lost and one that an editor then writes in its very place, in the same words, show as one.

**After a blurring.** Once its time of day is forgotten, a reply that came in a history is known after a restore by its words and its day, and another of the same words and day was taken for it.
The source could not tell whether a session has no mark because it is later than the backup, or because it was long done with. So the marks that were random now go to the last sessions that had replies and are *settled*.
`TestASessionThatHadAReplyInItsHistoryIsMarkedAsSettled` and `TestAReplyOfASettledSessionIsNotTakenForAnotherOfItsDay` hold the two ends to that. No format changed: an earlier source takes such a mark for a random one, and an earlier desk drops the session.
The head of a withheld history now keeps the IDs of up to eight sessions for good. A device that has had one of them can tell when later ones have pushed it out.

**Attacked.** By reading, with a head made from its spare, an earlier desk and an earlier source: nothing. But the settled marks could be counted, on the real programs: [585](bug-585-marks-that-could-be-counted.md). No restore was run.

**A session that has been pushed out** needs no mark if the device has a later reply, of a session that has one. Replies are seen saved in order, so if the history begins at that reply or after it, none before it comes again.
`TestAReplyBeforeOneOfAMarkedSessionIsNotTakenForAnotherOfItsDay` fails without that. Replies on the list of the lost are in no order, and are judged as before. No format changed, and no real restore was run.

**Attacked** by reading, and with a real restore of three desks. Sources that had had replies of the same words in 1, 3 and 10 earlier sessions each showed every reply once, a new one of those words apart, and a lost one last.
No time of day had been blurred, so that run shows only that the new rule does no harm there. Its test fails without it.

**What is left** is a device that has no such reply, because the later sessions were another's: `TestTwoRepliesOfOneDayStayTwoAcrossARestoreAndABlurring`, marked.
All that it is told is then the same as in the last case of `TestAReplyShowsOnceAcrossARestore`, where the reply does come again, so no rule of the source's can pass both. To mend that, the newsroom would
have to keep every session that a conversation has had, or name each reply on the wire. By reading, a ninth session may show a reply twice if its time of day was blurred in between.

**Found by,** for the cases across a restore, a tester of the fix for 216, by reading, and then on the real programs.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.

**Mended** with [permanent names](../device.md). Two replies have two IDs, so nothing is guessed from words or times. `TestRepliesAreToldApartByTheirIDsAlone`.
