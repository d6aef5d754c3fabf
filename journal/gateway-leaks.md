# Three ways that gateways gave a source away

Testing 817f1e4 from the outside broke three claims of the threat model. Two are mended, and the third is not.

## Crowding

Padded links' queues shared one budget. A service filled it at one gateway after another, saw whose replies were lost, and named 24 of 24
gateways in 228 s. Taking from the greediest address would only have moved the threshold, since the service chooses its addresses.
So each link has 32 places of its own, and nothing is shared (bf2a2c1). Memory is bounded by time instead: a reply waits 10 s at most.

The same attack then named 6 of 24, counting a source's standby as right, where chance is 6. Ours, `crowding`, has an AUC of 0.52, and 0.99 in its control.
Its first full run proved nothing, with 0.51 against a control of 0.46: twelve replies, spread by the holds, never queue. It now fires forty.

**The short form failed on busy machines,** with an AUC of 0.75 to 0.875, or never filled the queues: two runs of nine, under the race detector on shared cores. The counters showed 200 to 600
packets dropped for overload at the gateway in every run. To spare a small machine, the lab makes 32 copies of each of the crowd's replies inside the gateway, and that made the gateway slower than its link.
A node that is a second behind sheds that link, so a volley that came then was lost, whatever the queues were like. The short form now sends 24 replies at a time and waits for them.
It held in eight runs of eight under the same load, and gave 1.0 with the shared room put back into the real gateway.

The accident shows a true leak, which the threat model now names: whoever can send a gateway more than it can unwrap makes it lose replies, and can see whose. We know of no cure but spare capacity.
A gateway cannot tell the crowd's replies from others' until it has unwrapped them.

## The clock's phase

A service that keeps a `constant` source's queue full can number its slots. That undid the slots left to cover at random, and gave an AUC of 0.91 in ten minutes.

The suggested cure was a secret delay on the way up. On paper it is not enough, and we built none of these three:

- With that alone, the gateways' own clocks leak in the same way. The service averages the time from firing a reply to the slot that takes it.
- With an independent delay on the way down too, their sum shows in the round trip, and rules out about half of the links.
- With a fixed sum, the distance between the clock up and the clocks down still shows, and it differs from source to source.

So there is now one clock. The source pulls each frame down, and the gateway splits one slot of delay between the two ways (bf2a2c1). The service
then sees exactly a source whose clock ticks at another time. This also removed the gateway's timetable of slots.

`phase` tells the service every slot's number, so that it covers any way of counting, and needs no forged frames. After an hour it has 0.52 from
packets and 0.51 from replies, against 0.93 and 0.95 with no delay. The cost is 250 ms on a `constant` source's round trip.
The model's clocks do not drift, and a real one's rate is not hidden.

## A lossier gateway

Blocks alternated between the two gateways, so a service could measure each. We guessed that a secret order within each pair (5c53a54) would take away
most of that, since it halves the difference. But it also doubles the sample, and the attacker no longer has to guess which half to look at.

| one gateway loses 12% and the rest 10%; ten minutes | AUC |
| --- | --- |
| the service knows each block's gateway | 0.87 |
| **a secret order** | 0.84 |
| and each source drops a secret share of its replies, up to 4% | 0.68 |
| up to 8% | 0.58 |

These are 600 sessions of the model, or 400 for the last two rows. The secret order is free, so it stays. Dropping was tried only in the model. It
is the one thing that we found to bound the leak however long the service looks. But it would have to be done in both directions, since packets are
numbered, and it adds 2 to 4% of loss for everyone, on a network that loses nothing too. It hides only differences smaller than itself.
We did not take it. The threat model says that this is open.
