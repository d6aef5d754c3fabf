# 780: a sound node logged that its own copy was damaged

**How it showed.** In seed 5010 of the check, bits were flipped under one running desk. Both of the others logged that a request had failed because "this node's copy is damaged". An operator who believed them might have wiped the two sound copies.

**Cause.** An error goes between nodes as its text, and the desk that passed the request on logged the owner's words as they came.

**Fix.** Those words change as they leave the node, and say that the damage is at the node that read the value. The check was right, and still takes the old words from a sound node for a finding.

**Test.** `TestOnlyTheNodeThatIsDamagedCallsTheCopyItsOwn`, which fails without it.

**Cost.** None. A damaged node of an earlier build still sends the old words.

On the real programs, records were spoilt under one running desk of three. Each of the others called the damage its own 12 times before the fix, and never after it. Seed 5010 then passed, though no request of that run met the damage.

**Not attacked** by anyone else.

**Found by** the second reader of [086](bug-086-damage-was-excused-before-there-was-any.md), with the check, on the real programs.
