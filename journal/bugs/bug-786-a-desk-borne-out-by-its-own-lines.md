# 786: a desk that is ahead of a sole authority is borne out by its own audit lines

**Closed** by [the calendar](../calendar.md), which replaced the code and the tests that are named below.

**How it showed.** Three desks and a sole authority. One desk's clock was ahead.

- It was ten minutes ahead, started while the authority was down, and wrote a line. The authority came back, and the desk was started again.
  It then dated 5 lines of 5, and 5 conversations of 5, ten minutes ahead. Without that first line, or with three authorities, it dated them rightly.
- It was 400 days ahead, and the authority's clock stepped back by 8 s. It wrote a line and was restarted, five times over.
  The lines were ahead by 28 s, 3 minutes, 14 minutes, 72 minutes and 6 hours.

201882ef went by the authority in both, so this is what [686](bug-686-a-desk-that-starts-in-doubt.md) costs. Nothing is lost, and no date is later than the desk's own clock, of which its log warns.

**Cause.** [688](bug-688-one-wrong-clock-dated-ahead.md) has a record and a clock bear each other out, but the record may have come from that clock. Each start can multiply the error by five.

**Why it stays.** The desk sees just what a right one sees under a sole authority that is behind. There 201882ef deleted things early, which is worse, so 686 is not undone.
A factor of one would stop the growth, but not the first case, and would date things early by however long the log had been idle.

**Test.** `TestANodeThatIsAheadIsNotBorneOutByItsOwnStamps`, which is expected to fail.

**Found by** a tester of the fix for 688, on the real programs.
