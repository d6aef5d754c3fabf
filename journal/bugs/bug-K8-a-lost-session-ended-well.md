# K8: a session that the service had lost ended in good order

**Found by** the check, with seed 60009.

**How it showed.** All disks were put back as two sessions ended, and both sources were told of a good end.

**Cause.** Disks that are put back keep their era, and within an era a source took *unknown* for agreement.

**Fix.** That of [1042](bug-1042-an-aborted-session-ended-well.md).

**Test.** `TestOnlyAReplyAgreesToAClose`. `TestARestoreThatLacksTheSessionIsNoAgreementToClose` asked for the wrong answer when the era was unchanged, and now asks for a failure in both cases. Seed 60009 passed its one run after the fix, but it shows this only by timing.

**Cost.** See 1042.
