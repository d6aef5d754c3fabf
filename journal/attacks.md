# Attacking our own design

**Problem.** "The service never learns where a source is" was a claim. We wrote attackers that use all
that they can see, and gave each a control, so that a weak attacker cannot pass for a good defence.
The figures as they stand are in [the threat model](../docs/threat-model.md). These are the changes.

## A renewal was confirmed on the blocks that it replaced

When a gateway leaves the view every source renews its stock, so that all look alike. But the intake
confirmed a supply on the two blocks about to be pushed out. For the lost gateway's sources one of
those is dead, the confirmation is lost a third of the time and not an eighth, and they supply again.

| AUC, sessions sent no message | killed | paused | silent |
| --- | --- | --- | --- |
| before (1ffc248; silent for 15 s) | 0.545 | 0.562 | 0.575 |
| confirming on fresh blocks (7e087e7; silent for 12 s) | 0.504 | 0.491 | 0.518 |

It was within the limit of 0.6, and 1,600 sessions could not see it; 12,000 could. The fix costs two
blocks for each session when a gateway is lost, and nothing otherwise.

We expected a killed gateway to show in talking sessions, and it does not (0.5): its links break at
once, and a reply's copies cover for each other. A paused or silent one does. Sending every packet through
both gateways would hide the gaps going up, at twice the gateways' load, and we have not built it: a service
that probes with old blocks wins anyway (0.99). Refusing all blocks from before the outage would stop
that only after the view changes, would throw live keys away, and would stall every reply for a round trip.

## An upload showed the phase of a constant source's clock

[pacing.md](pacing.md) argued that a tick much shorter than the holds leaves no evidence. That is true of
packets taken one at a time. But they are numbered. In an upload every slot carries one, so packet *n* left at
*phase* + *n*/4 s, and a thousand of them average the holds away to about 15 ms. The watcher sees the phase
directly. Leaving slots to cover at random turns the count of slots into a random walk, which our
attacker follows with a hidden Markov model:

| slots left to cover | none (ec316f5) | 1 in 8 (2d76134) | 1 in 4 | **1 in 3** (9e116cd) |
| --- | --- | --- | --- | --- |
| AUC after a 400 s upload, 1,500 sources, ± 0.008 | 0.90 (600 s, 400 sources) | 0.567 | 0.554 | **0.526** |

We had calculated that one in eight would leave nothing, by treating the holds as Gaussian. It did not.
One in three costs a third of a constant upload's speed, and still leaves a trace. Not built: one phase for
all sources, which needs their clocks to agree and would hit gateways all at once; and a secret addition
to each source's holds, which relays could see.

## The session could stop its own clock

A service had only to end a session, and that source's links closed: a contrast of 0.7 against the
others' on real sockets (31c6d9c). Reading the code for this showed three more ways in which the session
reached the wire, which we closed without measuring them. A save slower than 50 ms, which a service can cause by
sending, delayed a slot. Cover is quicker to make than a message. And the random choice of gateway for each packet
was a signature. The clock now belongs to the port, waits for nothing, takes the gateways in turn, and
runs until the program closes it (bc68367). The contrast is 0.

## Where the attacks were wrong

- The search of the service's memory first shared a process with sources and gateways, and found one or
  two secrets in four runs of six. With the service in its own process (2949085) it finds none, garbage included.
- A block's bytes seemed to give its gateway away (0.63). In a test network with two relays a layer, first hops
  alternate just as gateways do, so eight sessions were eight coin tosses. Without the first hop it is 0.50.
- Multiplying the chances of a message's copies made five look *safer* than one, because it favoured
  whoever was sent most. The watcher now learns how to weigh them, and finds five and two alike.

## Attacks that could have passed for nothing

A control shows that an attack can succeed. It does not show that the run *with* the defence got as far as the defence,
and most of the limits are zero, which is also what a run scores in which nothing happens. Reading them for that found:

- The spool's values are encrypted, so the search of the disk could find an address only in a key, which is where the
  control put it. The values are now decrypted and searched as well.
- An address was sought as text and as sixteen bytes, but not as four, nor as Go keeps one in memory.
- Nothing showed that there were mailboxes to search for, or that a block was compared with its own route.
- `replay`, `tag`, `two-faced` and `steady` slept and then counted. They now also need to see the copies or the marked
  packets refused, the authorities' verdict, and the burst or the end at the source.
- The short `accuse` gave two relays 8 s, and its control three relays a minute. The two now get half as long again
  as the three need.
- `siege` would have passed if no hostile source had got in. It must now fill a stock, and three quarters of the budget.

None of these had hidden a leak. Running the attacks in full again did find the door at fault: see [hostile.md](hostile.md).

It happened once more. `siege` writes the tip line's frames by itself, and went on writing version 1 after desks had come to refuse that. Its seats still filled, so it still passed, with no message or document filed.
It now gives no verdict unless it has left conversations. Only its short form has been run since.
