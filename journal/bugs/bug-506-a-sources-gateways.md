# 506: a service could name a source's gateways

There were four ways. Three are closed. The last is open, and needs a relay.

## By timing

**Cause.** A gateway echoed a ping before it unwrapped a tick's packets, and delivered replies after. The gap was that tick's work, which a volley of the victim's blocks lengthens.

**Fix.** The poller keeps whatever a stranger is sent, and its hanging up, for the start of the next tick. It is below the gateway, so a new kind of frame cannot forget it.
The test is `TestAStrangerHearsNothingWithinATick`. **Cost:** up to 20 ms on each frame to a source, and a copy.

**Left,** by reading: handshakes share the processor, the kernel acknowledges bytes when they are read, and a tick starts late if the last took over 20 ms. None was measured.

## By a flicker, and by one authority

**Cause.** Both are one fault: gateways published different views. Each waited 0.75 s from when *it* heard of a change, so a change of about that length reached only some. And each believed what an authority told *it*, so a liar with the casting vote could tell one alone.

**Not built.** An era that only grows would mend the era alone. A node's listing, its certificate and its admission can flicker too, and gateways would still publish each era at different times, to which a source in conversation reacts at once.
Signed heartbeats, passed between authorities, would not make the honest two agree: a service can time a heartbeat to be just late for one of them. Each would also have changed a format.

**Fix.** [Pulses](../../docs/directory.md#from-the-authorities-to-a-source). An opinion counts at a time that follows from its date, and a gateway takes an authority's opinion only from the other two. The service and the liar can still choose the view, but it is everyone's.
A beacon no longer puts off the next edition, and a report of an intake node that is not working is news: by either, one gateway differed at a time that the service could see.
No format changed: an update could always hold several opinions, and an earlier gateway ignores the others.

The tests are `TestAServiceCannotFlickerAtSomeGatewaysAlone`, `TestOneAuthorityCannotTellTwoGatewaysTwoThings` and `TestACellThatRetiresWithNoNodeWorkingIsNews`. The first two fail if a gateway publishes what it believes, as it did.

**Cost.** A departure is published 0.25 to 0.5 s after it is signed, and not 0.15 s after it is heard. Other changes take 0.75 to 1 s, and a new epoch 0.5 to 0.75. If authorities lose each other but not the gateways, news waits 2 s more.
A gateway gets each opinion three times.

**Left,** by reading: it needs each link's delay and the clocks' error to stay under 125 ms together, and the two honest authorities to be up and hear each other. A restart was another gap: [510](bug-510-a-tale-for-one-gateway.md).

## The last layer

The service fires a hoard, and a last-layer relay counts what it passes to each gateway. With one relay of 50 that names a gateway 95 times in 100: `TestAServiceAndALastLayerRelayCannotNameASourcesGateway`, which is expected to fail.

**No fix exists while a reply goes to one gateway.**

1. Some relay hands each reply to the gateway, and so knows the gateway. Padding that link hides nothing from its own end.
2. A source cannot tell which relays are hostile. If it draws the last relay afresh for each block, a hostile one of *n* carries one in *n* of its replies, however many hops come before.
3. The service chooses when to spend a source's blocks, and sees the source work for as long as it talks. So it can raise that source's rate in some minutes and not in others. Holds of seconds do not blur that.
4. The relay's count for the source's gateways then follows those minutes, and no other's does. Other traffic is only noise, which grows with the root of the time while the signal grows with the time. A cap on blocks only makes it slower.

Step 2 fails if each source keeps to *k* last relays. But then a hostile one is among them for *k* sources in *n*, who are found sooner. And the service learns those relays from the layer before, or from which sessions lose blocks when one crashes,
so it has whom to ask, as it had with the gateways. Nor can a source level its rate with replies to itself: the service can fire a whole hoard before the source hears of it, and blocks must keep for a service to answer on.

Two changes would pass the test, and leave sources worse off:

- *A gateway drawn afresh for each block,* from all of them. The relay's counts then say nothing. But the source must collect from every gateway, so any one of them sees its replies follow the service's minutes, and has its *address*. Today that is so for two of twelve.
- *Another hop,* such as a random gateway that hands the reply on to the source's own. That node is then the last layer, and steps 1 to 4 hold for it. A layer of 12 in place of 50 finds a source sooner.

Step 1 fails only if **the last layer sends every reply to every gateway,** and is not told which can open it. That would close it. It is another design: a new form of packet, since today's names the gateway and its generation;
twelve times the replies' bandwidth and unwrapping at twelve gateways, and more with each that is added; and another way to keep blocks over a restart, since a gateway could not tell its own lost keys from others'. It was not built, and those costs are reckoned, not measured.

**Attacked** by reading, for the last layer. The four steps hold. One way out is missing from them: a gateway could send itself loops, to level what it receives. But it learns of a volley only after the relay has counted it, and the service can repeat volleys until they show.
So it is shown that no fix exists with today's packet, and not that none exists: the other design was turned down for its cost.

**Found by** the outside review of 2100203, where it looked at the source's side and the project's own admissions.
