# 778: after a voiding on another device, the source was told that the newsroom had nothing

**How it showed.** A codename was voided on a second device. The first reconnected, and said of each message "The newsroom no longer has this". The newsroom had them all.

**Cause.** A void codename is like one that was never used, so the first device cannot tell a voiding from a deletion. It said more than it knew.

**Fix.** It says "The newsroom no longer has this under your codename", which holds either way, and the guide says what that can mean.

**Test.** `TestAVoidingElsewhereIsNotCalledALoss`, which fails without the fix.

**Cost.** None. That reconnection still begins a new conversation under the codename, as anyone may who has an unused one. It brings back nothing of the old.

**What lost.** Refusing a void codename: the newsroom would have to remember it, and whoever forced it out of a source would learn that it had been used.

**Found by** a tester of clients and connectors, on the real programs.

**Attacked** on the real programs only with a deletion, where the new words were shown and are true.
