# 1562: in a cell of two releases, a restore brings back a deleted document

**Found by** the test of the last mends to restores, 5 times of 6. 34c37f7a alone brings it back too.

**Cause.** By reading, an earlier owner leaves no memo, and `awaitMemo` takes "no chore" for "recorded". That is absence taken for agreement.

**Fix.** Open, and not yet tried. It has no marked test. The call needs a new name, which an earlier owner does not serve.
