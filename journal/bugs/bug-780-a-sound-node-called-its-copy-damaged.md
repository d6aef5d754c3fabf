# 780: a sound node logged that its own copy was damaged

**How it showed.** In seed 5010 of the check, bits were flipped under one running desk. Both of the others logged that a request had failed because "this node's copy is damaged". An operator who believed them might have wiped the two sound copies.

**Cause.** An error goes between nodes as its text, and the desk that passed the request on logged the owner's words as they came.

**Fix.** It is the same bug as [714](bug-714-another-nodes-damage-was-called-this-nodes.md), and has that fix. At first it had one of its own, which changed those words as they left the node. The check was right, and still takes the old words from a sound node for a finding.

**Test.** `TestAnotherNodesDamageIsNotCalledThisNodes`.

**Cost.** None. A sound node of an earlier build still logs the old words.

On the real programs, records were spoilt under one running desk of three. Each of the others called the damage its own 12 times before the first fix, and never after it. Seed 5010 then passed, though no request of that run met the damage.

**Attacked,** and the first fix was taken out. It ran before 714's, and left that nothing to change, so the log no longer said which node was damaged. It also covered only one of the two errors that have those words, and no answer from an earlier build.
With only 714's, records were spoilt under one running desk of three. It stopped itself, and the others logged nothing. So that run did not show the new words: only the test does.

**Attacked** again, by reading. Taking the first fix out left no use of its names, and the test that remains fails without 714's fix.
The check excuses a handler's failure only by the old words. So one that met another node's damage would be a finding, which errs on the strict side, and has not been seen.

**Found by** the second reader of [086](bug-086-damage-was-excused-before-there-was-any.md), with the check, on the real programs.
