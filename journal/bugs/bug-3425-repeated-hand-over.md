# 3425: a repeated hand-over was answered as done while an archive was down

Found by the outside test of what a sender is told. The first got a 202 and its warning. A reload got "0 conversations: handed over", with none.

**Cause.** The wait covered only the cells in which this request had changed something.

**Fix.** A hand-over always ends at the barrier of every cell. Its sibling was the deletion of many, whose repeat found them gone and gave a 200. That now waits too if any is gone.

**Tests.** `TestAHandOverIsNotConfirmedUntilTheArchiveHasIt`, `TestARepeatedDeletionOfManyIsNotConfirmedUntilTheArchiveHasIt`.

**Cost.** These get a 202 while any cell or archive is down, even one that they did not touch.
