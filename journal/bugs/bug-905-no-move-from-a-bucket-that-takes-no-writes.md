# 905: `move` cannot finish from a bucket that takes no writes

Nothing is lost.

**How it showed.** The old bucket refused every write. The last run of `move` failed with the bucket's bare error.

**Cause.** That run first closes the old mark, so that a desk which was missed can add nothing that the copy lacks.

**Not chosen.** To go on without closing it. A refusal does not show that the bucket refuses every desk, or for good, and a document that one then put there would be lost.

**What was done.** The error now gives the way round, which is in [the manual](../../docs/deploy.md#the-archives): take a backup, stop every desk, and run `restore --archive-only` with the new file.

**Tests.** `TestAMoveEndsThoughTheOldArchiveTakesNoWrites` is marked. `TestAMoveThatCannotCloseTheOldArchiveSaysWhatToDo` fails without the new words.

**Found by** a tester of the operator's tools, on the real programs.

**Stated as a limit,** with a way to say what no desk can know. With `move --read-only` the operator says that the bucket takes no desk's writes. It is refused while a desk answers, and once the new one has a mark. The marked test now says so too.

A second reader found the new test less strict than the marked one, and accepted it as a limit, not as a mend.
