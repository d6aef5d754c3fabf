# Loss that no view shows

## The problem

If half of each layer and two authorities go together, the dead relays stay listed ([403](bugs/bug-403-dead-relays-in-the-view.md)). One path in eight works, and both ends plan for the view's loss. Nobody may avoid a relay, so only more packets can help.
But a crowd that answers loss with more packets has [made a collapse](long-tail.md#first-aid). So each rule is bounded, and only sessions in use follow it.

## What was built

- **The intake measures the loss by its loops.** It could have used the gaps in its sources' packet numbers, but any stranger can forge those. It plans for 65%, and not the true 92%, so that a stock makes four rounds.
- **A source whose conversation has broken off insists,** for 45 s at the talking rate. Its slots were mostly cover. It is not told of the loss, since that would be a new version of the protocol.
- **An unanswered source plans for at least 30%.** On a clean network its rounds were two packets.
- **An opening takes silence for a jam only in its first minute,** and no longer gives every other confirmation's slot to a knock.

In the simulation, with a burst each way every two minutes, on 400 seeds before and 250 after. Waits are the median, p90 and p99 in seconds.

| loss at each hop | | before | after |
| --- | --- | --- | --- |
| none | replies | 6.4, 36, 188 | 1.6, 14, 32 |
| | sources' messages | 8.1, 26, 59 | 4.1, 14, 28 |
| | openings | 404, 1,086, over 1,200 | 88, 208, 339 |
| 10% | replies | 6.0, 273, 490 | 2.0, 19, 269 |
| | sources' messages | 3.6, 16, 33 | 3.3, 15, 30 |
| | openings | 199, 684, over 1,200 | 104, 268, 688 |

The rules were not measured one by one. At 10% a session sent as many packets as before, made twice the blocks, and was sent 2.3 times the replies.

## What is left

**The aim of 30 s at p99 is met for a session's first reply, and not for all.** A whole stock is lost once in 150 tries at 10%, and more often after a burst has thinned it. Those sessions wait for a probe, which takes minutes.
Newcomers are slow because more hellos are just what an overloaded service must not be sent, and a source cannot tell the two apart.

[930](bugs/bug-930-a-dry-intake-and-sound-relays.md) and [984](bugs/bug-984-where-the-loops-are-worse-than-none.md) stay. Single blocks at growing gaps were worked through: a stock that lasts an hour then tries every 100 s after ten minutes, which is no better than probes.

**A lost burst** used to take the reserve's first pair with it. That left six blocks for twenty round trips, which all failed on seed 1728. The pair now waits, which by arithmetic makes that eight times rarer. Seed 1728 was not reached again, since seed 1178 now fails.
