# 3548: `proceed` says that no node waits while the desks are still starting

**Found by** the second outside test of the lease and the cold start.

**How it showed.** `two-of-three-return` failed on seed 10992, on five overloaded processors. Its one `proceed`, at 4 s, got "no node waits for this", and the desks logged their wait only later. The cell waited to the end, with 3,195 messages undelivered. Under less load the same seed passed.

**The cause.** By the logs and by reading: `Proceed` surveys the nodes once, and takes one that has not yet said what it waits for as one that needs nothing.

**The fix.** `Proceed` says that no node waits only when a leader serves. Otherwise it asks again for up to 30 s, and then says that the nodes are down, still starting, or wait for something else. That counts towards the command's minute, so 3542 is no wider. The scenario stays as it is.

**The test.** `TestProceedWaitsForANodeThatIsStillStarting`.

**The cost.** Where no leader serves and no node asks for the word, the command takes 30 s to fail.
