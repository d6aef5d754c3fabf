# How many blocks a reply gets, and when

**The problem.** The p99 of the reply wait, for at most six blocks a message.

**What the arithmetic says.** A copy arrives with probability 0.656, after three exponential holds. The
reply waits only for the first, so copies buy speed as well as safety. For one message alone, p99 is 2.1 s
with six copies, 1.7 s with eight and 1.5 s with ten. Nothing may be gained from the holds or the paths, so
the one thing left to choose is where the blocks go.

Policies were tried in `BenchmarkReplyWait`, which runs the real state machines on a simulated network in
seconds. It has agreed with the lab to within 0.05 s on the runs that were not short of CPU.

| policy | blocks a message | p99 |
| --- | --- | --- |
| the baseline (6a6df65): two plain copies | 2.5 | 13.1 s |
| a volley for each message; in a rapid burst 55% of it, and the rest 0.2 s later (88a31f2) | 6.21 | 1.93 s |
| a volley for each message, and no more (a more crowded workload) | 5.59 | 2.02 s |
| in a rapid burst, a pair at once and a pair every 0.15 s | 5.60 | 1.80 s |

**Why the trickle wins.** Every packet carries all the unacknowledged messages. One sent 0.2 s after a
message is still worth 83% of one sent with it. So while messages come faster than a hold, what protects
them is the *rate* of packets, about ten a second, and not the count for each. Twelve quick messages need
some 45 blocks that way, against 75 in volleys, which a stock of 64 does not even have. What is saved goes
to the messages that come alone.

For slower bursts there is nothing to gain: holding two of seven copies back for 0.2 s saves them 16% of
the time, and wastes 17% of their worth otherwise.

**The settings are on a plateau.** Eight variations of the pace, of the test for a rapid burst and of the
share of the stock all gave 1.72 to 1.80 s, in step with the blocks that they spent. They are written in
terms of the hold and the loss, not of any scenario's gaps.

**The count** is the least for which all copies are lost with a chance of 0.14%: two on a clean network, six
at 10% a hop, and whatever the stock allows at 30%. The loss is the directory's, which the authorities
measure with their probes. A session sees too few packets to measure it, and reporting which blocks arrived
would give its gateways away. A message never takes more than a quarter of the stock at once.

**Wrong guesses.**

* That the first policy was short of blocks in the surge. It had spent them too early: the last message of
  a burst, which nothing mends, found the stock at its floor.
* That 0.12% left room under the limit. It gave 5.6 at the true loss, but 5.8 when the authorities' estimate
  was one step high, and two steps would have passed 6. By the arithmetic, 0.14% costs about 0.02 s.
* The directory first published the loss in steps of 5 points. One step was 15% more blocks. It is now 2.

**Not tried.** A governor over all sessions could spend exactly 6.0 and reach about 1.73 s. It would couple
sessions, for 4%.

## A deep stock

In the simulation, one seed each. Receipts are for 4,000 sessions.

| each on top of the last | p99 | blocks a message | receipts a second |
| --- | --- | --- | --- |
| a capacity of 64 | 1.80 s | 5.5 | 160 |
| 128, and 1.6 times the copies | 1.41 | 9.0 | 176 |
| a refill begins at three tenths short, and goes on until full | 1.47 | 8.9 | 112 |
| the reserve stays at 12 blocks | 1.41 | 9.1 | not measured |

Five copies at once in a burst, a slower trickle, extra copies from a leaner stock, and no early receipt for a full supply each gained nothing.
`deep-stock` at a tenth, for 90 s, gave 1.56 s on 8.75 blocks (seed 301). At c5526bf9, for 180 s, it gave **2.01 s** on 9.2 (seed 7101): the desks stood still for 4 s on a shared machine.
Without those ten seconds it was 1.53 s. Its replies were within 0.5% of their limit, before [a later saving](fewer-packets.md#kept) of 2.6%.

## The default

`layers` was run in full with each capacity's own copies, on seeds 11 to 14. These are the bits of entropy that it leaves, and fewer are worse.

| | 64, with six copies | 128, with ten |
| --- | --- | --- |
| 40,000 sessions, one packet | 9.81, 9.90, 9.84, 9.92 | 9.51, 9.49, 9.48, 9.52 |
| a whole message | 8.41, 8.43, 8.57, 8.55 | **8.06, 8.05, 8.03, 7.85** |
| 400 sessions, a whole message | 1.64, 1.58, 1.54, 1.47 | 1.30, 1.39, 1.50, 1.51 |

That is the half bit that arithmetic had predicted, and far beyond the noise. `watcher` (seed 11) found no difference: its AUCs against `constant` pacing were 0.48 to 0.51, and 0.48 to 0.52.
But it showed a cost that we had not guessed. A `constant` source pulls one reply at a time, so extra copies queue ahead of the next message, and its p99 went from 2.49 to **3.09 s**.

So ten copies are not the default. A larger stock with six is worth having by itself, and a capacity of up to 96 now adds no copies. In the simulation, for 6,000 sessions, on one seed:

| capacity | p99 | receipts a second | commits a second | an opening's blocks |
| --- | --- | --- | --- | --- |
| 64 | 1.80 s | 222 | 216 | 118 |
| 80 | 1.80 | 185 | 199 | 140 |
| 96 | 1.79 | 145 | 180 | 161 |
| 128, with ten copies | 1.44 | 159 | 189 | 210 |

**The default stays 64.** At 96 no reply is sooner, and every reader's opening makes a third more blocks, which is what a crowd is sized for. And a node empties its shelf when its capacity changes, which a new default would do to every service that upgrades.
