# K110: a service waited while one authority was down and two differed

**Found by** the attack on the fix for [310](bug-310-one-liar-undoes-a-charter.md), whose cost it was.

**How it showed.** The view had no charter, and so none of the service's nodes, until the two agreed.

**The cause.** The earlier charter might be a liar's, and the later had no majority.

**The fix.** The view has the charter that it would have if the missing authorities held the latest. The root signed that, so nobody can make one up. With all three opinions nothing changes.

**What it gives a liar.** With the root's help, and while another authority is away, it can show one gateway a card first. It could do so already with a revocation, and that is [530](bug-530-a-liar-while-another-is-away.md).
A delegate could not, so its charters still need a majority.

**The test.** `TestTheLaterCardStandsWhileAnAuthorityIsDown`. It takes over one case of `TestOneAuthorityUndoesNoCharterWhileAnotherIsDown`, which had asked for the wait.

**The cost.** None was found. Relays and sources of an earlier release still wait.
