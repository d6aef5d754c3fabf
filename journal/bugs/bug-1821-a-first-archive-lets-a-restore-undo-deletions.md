# 1821: a first archive lets a restore undo deletions

**Found by** the outside test of the operator's tools, once, with no control.

**How it showed.** A desk with no archive was backed up. A codename was voided, and its conversation deleted. After `move` to a first bucket and a restore, both were back.

**Cause.** By reading, that of 318: a restored cell asks only whether it has an archive now, and this `move` leaves no gap. The outside test of the record showed 318 itself twice, with a control.

**Fix.** None. The one that was tried for 318 raced with a young cell's first note, and was undone.

**Test.** None of its own. 318 has a marked one.
