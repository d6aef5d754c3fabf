# 530: while one authority is away, a second can set a gateway apart

**Open.** It is what is left of [510](bug-510-a-tale-for-one-gateway.md), and takes two faults of three authorities.

**How it shows.** One honest authority is down, or the two cannot hear each other. The liar tells one gateway something of an intake node, and that gateway publishes it before the others do.
A service can [name a source's gateways](bug-506-a-sources-gateways.md) by that.

**No rule at a gateway can mend it.** Let a gateway hear only X and Y, and let X say something that Y does not pass on. There are two ways to come to that, and they look the same:

1. X lies, and has told this gateway alone. To stay like the others, the gateway must ignore it.
2. Y lies, and has passed it on to every gateway but this one. To stay like the others, the gateway must publish it.

Publishing nothing until all three are back would do, but then one authority that is down would freeze the view, and dead relays would stay in it ([403](bug-403-dead-relays-in-the-view.md)).
Gateways could agree on each edition among themselves. That is a consensus protocol among nodes that are not trusted, and was not built.

**What was done.** The difference no longer lasts: the gateway hands the tale to an honest authority, which passes it on to all. That takes a pulse or two, or up to 15 s if it has just handed back another.

**Test.** `TestOneAuthorityCannotTellAGatewayATaleWhileAnotherIsAway`, marked.

**Attacked** on the real programs, with one authority altered and another killed. Each of two gateways was told its own tale as it restarted. They listed the same nodes 4 s after the second had started, and after the authority's return.

**Found by** a tester of the fix for 506, on the real programs, with one authority altered to lie.
