# 1267: a masthead whose keys are empty is signed as unsealed

**Found by** reading, in [the refused work](../refused-work.md).

**How it showed.** A script that turns sealing on, and whose commands for the two keys fail, writes `enrolment = ''` and `recovery = ''`. For a newsroom that had served, the command signed that and succeeded.

**The cause.** An empty setting counted as an absent one.

**The fix.** An empty key is refused.

**The test.** `TestANewNewsroomSealsItsMessages`, for one whose keys came out empty.

**The cost.** A file that has those empty lines on purpose must lose them.
