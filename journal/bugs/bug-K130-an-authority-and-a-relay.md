# K130: one authority and one relay could split the view

**Found by** the work on [hostile nodes](../hostile.md).

**How it showed.** By reading. The relay has the honest authorities differ on it, and the liar breaks the tie differently at different gateways.

**The cause** was that each gateway believed what an authority told it alone. The fix for [506](bug-506-a-sources-gateways.md) ended that for every kind of node, but was tested only for an intake node, and the manual went on listing this.

**The test.** `TestOneAuthorityAndARelayCannotSplitTheView` tells the lie to one gateway, directly or as gossip, or to one authority. Both gateways publish the same editions at the same times. It passed with no change of code.

**Left.** [530](bug-530-a-liar-while-another-is-away.md), where a second authority is away.
