# Finding a silent relay amid 41% loss

## The problem

A probe crosses a gateway twice and three relays, so at 10% a hop 41% of probes vanish in a healthy network. A
lost probe names four suspects. The verdict is wanted within 12 s, when most neighbours are silent too, and a
wrong one is costly: it kills every block through that relay. Short holds would make probes quick, but a relay
sees its hold, and would pass just those.

The verdicts are pure state machines, so the figures here come from three of them in a simulated network with
the scenarios' delays: `go test ./internal/hop/authority -v -seeds 100`. Times are until the *last* silent node has
left the majority's view. A gateway adds 0.15 to 0.75 s.

## What counts as evidence

The test is a run of losses with no success, so long that a tolerable relay would have it once in a million. The
work was in saying which losses count.

1. *The others on the path have passed a probe since* (98160b2). When a whole layer was silent and one relay of it
   came back, every old loss through that relay was suddenly blamed on its neighbours: 9 healthy relays evicted
   in 40 runs.
2. *And none of them has had an outage since* (7e3132e). No wrong evictions. But chance gaps voided good evidence
   too, and the slowest verdicts took much longer.
3. *And the probe did not meet an outage* (aeb6893). Kept.

With the second, seven silent relays in ten missed the limit in 40 runs of 40. Controls only ever travelled with
suspects, so they never passed a probe, and nothing could be blamed. One probe through controls alone for each five
through suspects brought that to 8.9 s.

The run's length follows the recent loss. At first that was learned 6 s late and from the survey alone. When every
node went to 30% loss at once, one run in 40 evicted a healthy relay. Learned after 1 s and from all probes, no
authority has made even one accusation in 100 runs.

## Whom to suspect

Most extra probes seemed to be wasted on a silent relay's innocent neighbours. So we tried suspecting only the
node on the path that had gone longest without a pass (810791c). It was slower: silent relays hid behind one
another, and the last were found late. Median seconds, 3 × 50 relays, 8 to 16 runs:

| silent in each layer | 0, 5, 0 | 0, 49, 0 | 35, 35, 35 | 45, 45, 45 | probes/s at rest |
| --- | --- | --- | --- | --- | --- |
| every node suspected, at most 500 probes/s | 6.4 | 11.8 | 14.9 | 20.3 | 143 |
| the likeliest only, 500/s | 6.7 | 13.3 | 17.7 | 36.6 | 175 |
| the likeliest only, 960/s | 6.7 | 9.3 | 14.4 | 30.4 | 175 |
| **every node, 960/s, rule 3** (aeb6893) | **6.2** | **8.2** | **9.7** | **13.4** | **141** |

Nine in ten silent in every layer still misses the 12 s. With one good relay in each layer, one path in 125,000
works, and six runs took 38 to 190 s. No healthy node was evicted in any of these.

## How many probes

| survey, a second through each relay | five silent relays out, median | probes/s from each authority |
| --- | --- | --- |
| 1 | 8.4 s | 95 |
| **2** | **6.3 s** | **143** |
| 4 | 5.3 s | 231 |

The floor is near 4.5 s: the run must span 3 s, so that a stall does not convict, and a probe takes 1.5 s to be
missed. Two a second is the knee. It is not free: an idle network of 165 processes used 1.26 cores, for probes,
heartbeats and the relays' own loops together.

## Where it stands

| 100 runs each | median | worst |
| --- | --- | --- |
| five silent and five dead of 50, as on `newsday` | 6.5 s | 7.5 s |
| `last-relay`'s ten silent relays | 6.2 s | 7.4 s |
| 49 silent of 50 | 8.0 s | 10.1 s |
| one silent of five, with one authority down or lying | 6.8 s | 9.9 s |
| back from a first probation | 8.7 s | 12.0 s |

On `last-relay` with real processes (a tenth of the sessions, one run), a source saw the dead relays go after 1.2 s,
the paused ones after 1.9 s and the silent ones after 6.5 s. No other relay left, though the machine's load average
passed 100 meanwhile. In eight simulated runs of `soak`'s fault, 30 relays at 30% loss for five minutes, no authority
accused anyone. A relay that drops 80% stays, in 8 runs of 8; one that drops 90% is out within two minutes in 7.

## The loss estimate

Moving whenever the mean was two standard errors past a step's edge gave up to four changes in four quiet minutes,
because the test is repeated at every probe. It now goes down only at four, waits for 1,000 probes, and moves at most
once a minute: exactly one change, from the initial 0.3 to 0.34 or 0.36, in each of 100 runs. It assumes that gateways
lose as much as relays, and so read 0.40 for a true 0.43 under `soak`'s fault.
