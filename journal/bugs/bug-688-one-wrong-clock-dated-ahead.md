# 688: the fixes for a clock that is behind dated things a year ahead

**Closed** by [the calendar](../calendar.md), which replaced the code and the tests that are named below.

**How it showed.** Three desks and a sole authority.

- The authority was 400 days ahead for three seconds, in which someone failed to sign in. It was put right. Later, with every clock right, the desks started while it was down.
  They dated 5 conversations of 5, and 5 new audit lines of 5, in the next year. Those stay at the top, and are kept 400 days too long.
- One desk was 400 days ahead, and the authority's clock stepped back by 8 s. That desk dated 5 lines of 5 in the next year. Two days of the desk's own drift would do as much as the step.

**Cause.** Both came with [686](bug-686-a-desk-that-starts-in-doubt.md). Once the records were over five seconds later than the network's time, the desk took the *latest* of the records and the clocks.
So either one, alone, could be believed however far ahead it was.

**Fix.** Each must bear the other out. A stamp is no later than some clock says now, and no more than five times as far from the network's time as the records are.

**Test.** `TestSecondsOfDriftDoNotBearOutAClockThatIsAYearAhead`, and a case of `TestATimeThatIsInDisputeIsInDoubt`. On the real programs neither story now dates anything ahead.

**Cost.** A desk that starts with a clock that is behind, and hears no majority, goes by that clock again, as it did before 686. It cannot be told from a right one with a record from the future.
That case of the test gave way to its opposite, and is now marked under 686. The error is bounded, since such a desk needs a view that its clock accepts: 400 days behind, it served nothing.
And a log that has been idle for over four fifths of a clock's error makes up for only part of it.

**Attacked** on the real programs, with three desks. Both stories were run again with the factor of five, and dated nothing on another day. Both tests fail without the fix.
With three authorities, a desk and then an authority were 400 days ahead and behind, and a desk restarted over a line from the future: every new date was right. So were those after a restore, with one desk and right clocks.
With one of three down and another ten minutes ahead, a desk that started dated things rightly. With 400 days it served nothing meanwhile, as in 201882ef.
Under a sole authority, one desk that is ahead does worse than in 201882ef: [786](bug-786-a-desk-borne-out-by-its-own-lines.md).

**The changed case, read again.** The new case is sound, but something was lost. In the old one, one authority of three was heard, and agreed with the record.
That *can* be told from a right clock with a record from the future, and the marked test that took its place hears nobody. The old case is back with its own limits, marked under 686, as
`TestANodeThatStartsBehindBelievesOneAuthorityThatItsRecordsBearOut`. The code was left alone, since it does there what 201882ef did.

**Found by** a tester of the fix for 686, on the real programs.
