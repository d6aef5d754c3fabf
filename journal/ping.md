# Ping against theory

The network is right if `wick ping` sees what arithmetic says it must.

**Who answers.** An echo at the intake would need a service to be running, and a place in the session
format. So a gateway answers: a message addressed to it is a reply block and what to send on it. That
gives nobody a new power, since anyone who holds a block can already send on it through a gateway. It
does put a third gateway on the way, so a round trip crosses nine lossy nodes where a session's crosses
eight.

**The run**, at c484c92: 150 relay processes, 12 gateways and 3 authorities, 450 ms holds, no link delay.

    wick lab up --dir net --relays 50 --gateways 12 --loss 0.1
    wick ping net/network.toml -i 20ms -c 1000          # three at once

Six exponential holds add up to a gamma distribution, and 0.9⁹ of the pings survive.

| | loss | mean | p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- |
| theory | 61.3% ± 1.5 | 2.70 s ± 0.06 | 2.55 | 4.17 | 5.90 |
| first | 61.7% | 2.72 | 2.57 | 4.14 | 5.71 |
| second | 61.0% | 2.79 | 2.63 | 4.23 | 5.60 |
| third | 59.3% | 2.61 | 2.54 | 4.00 | 5.13 |

The margins are one standard deviation for 1,000 pings. A p99 rests on four of them.

**Kills.** A fourth ping ran at 77 a second, and after 27 s ten relays of each layer were sent SIGKILL.
Loss by the time of sending, for 154 pings each (± 4):

| seconds | 18–20 | 20–22 | 22–24 | 24–26 | 26–28 | 28–30 | 30–32 | 32–34 | 34–36 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loss | 54% | 65% | 67% | 69% | **89%** | 62% | 64% | 56% | 59% |

With a fifth of every layer dead and still in the view, theory gives 1 − 0.387 × 0.8⁶ = 90%. The pings
that suffer are those under way at the kill, and those sent in the second after it. Nothing was restarted.
