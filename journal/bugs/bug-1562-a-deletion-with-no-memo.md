# 1562: in a cell of two releases, a restore brings back a deleted document

**Found by** the test of the last mends to restores, 5 times of 6. 34c37f7a alone brings it back too.

**Cause.** By reading, an earlier owner leaves no memo, and `awaitMemo` takes "no chore" for "recorded". That is absence taken for agreement.

**Fix.** A document's deletion and both kinds of restriction are asked under names that an earlier owner does not serve. The old names are still served, for desks that await their upgrade.

**Test.** `TestNoOwnerIsAskedToTakeAwayUnderANameThatLeavesNoMemo`.

**Cost.** Those acts get a 503 until the conversation's owner is upgraded. An earlier desk that is asked itself confirms as it always did.
