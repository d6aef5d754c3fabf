# 950: a lawful step of very many small records stopped its session

**How it showed.** A service put 100,000 empty records in one step, which is under 1 MiB by the documented count. The store refused the pass, so the session stopped with `ErrNotSaved`, and every other step of that pass was lost with it.
By reading, a handler that did so would have had its session loaded again for ever, and smaller steps could add up to such a pass.

**Cause.** A step counted a record's key and value against 5 MiB. The store counts the key twice, and its own framing, against 8.

**Fix.** At the intake a step counts as the store does. One that is too large fails alone, and is told to split itself. Earlier steps are counted so too, and later ones wait for their pass.

**Test.** `TestAStepOfVeryManySmallRecordsFailsAlone`, which fails without it.

**Cost,** until [995](bug-995-lawful-steps-were-refused.md). A step at the intake could put or delete some 33,000 small records, where the store took about 55,000. Lanternpost deletes 512 at a time.

**Attacked** on the real programs. The first case, of 60,000 deletions, now fails alone and its stream goes on, but it is still refused ([996](bug-996-a-step-of-too-many-records.md)). Its control, of 40,000, had begun to fail too (995).

**Found by** a tester of the core, by reading.
