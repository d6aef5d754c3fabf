# 345: one lying authority could flood every source with editions

**How it showed.** One authority of three made up a root, and signed a new charter for it, with one revocation and a card of 4 KB, three times a second.
In 20 s a quiet source received 207 KB, where before the fix for [310](bug-310-one-liar-undoes-a-charter.md) it received 26 bytes. A `constant` source received a third more than its fixed amount.

**Cause.** That fix elects a revocation from any one opinion, since no authority can make one up. But it can for a service of its own invention, which the honest two ignore and so never catch up with.
Each such charter was a new view, and so an edition.

**Fix.** One opinion's revocation counts only for a service with a node on the elected roster. The honest authorities take such a charter too, and then it has its majority.

**Test.** `TestOneAuthorityWakesNoSourceWithTheChartersOfAServiceThatIsNotListed`. **Cost.** None.

**Left,** by reading. A liar and a listed service together can stay one revocation ahead of the honest two, who take one change in 10 s, and change the card meanwhile. A root can revoke 1,000 times, so that ends within three hours.

**Found by** a tester of the fix for 310, on the real programs, with one authority altered to lie.
