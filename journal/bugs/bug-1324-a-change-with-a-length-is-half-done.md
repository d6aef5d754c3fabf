# 1324: a change with a length is half done

**Found by** the test of the fixes to editors' acts.

**How it showed.** Through the editors' program, a fresh `{editors, spam, read, length}` restricted, and then got a 409.

**The cause.** That of 1323: the length left out the restriction's own entry.

**The fix.** That of 1323.

**The test.** `TestAChangeWithAFreshVersionAndLengthIsMadeWhole`.

**The cost.** None.
