# Spending copies

## The problem

`fast-day` asks for a p99 of 1.3 s from a stock of 192, which got only the ten copies of a stock of 128. `newsday` misses 1.95 s. After a lost site a burst meets a quarter of a stock.

## Method

Simulated figures are from the real state machines, with sealing, commits of up to 130 ms and the gateways' limit on replies. Their links are some 0.03 s quicker than the lab's.
The benchmark and every switch are in 4cf33d00 and a8ddcc69:

    WICK_TRIAL=cap=192,over=1.25 go test ./internal/protocol/session -run '^$' -bench 'Trial$' -benchtime 1x -shapes calm -seeds 8000

## Copies follow the capacity

A message now takes six copies up to a capacity of 96, ten at 128 and fourteen at 192. While its node is strained it takes six.

| 192 blocks; 73,000 replies among 6,000 sessions | p99 | blocks a message |
| --- | --- | --- |
| 2.2 times the copies; in a burst six at once, and four at each turn | **1.25** | 12.8 |
| the same, if gateways passed any number | 1.25 | 12.8 |
| 2.3 times, and three at each turn | 1.27 | 12.8 |
| 2.3 times, eight at once, and a shorter trickle | 1.26 | 12.9 |
| 2.1 times, and fewer bursts count as rapid | 1.28 | 12.9 |

**At full size it misses.** One run, on 32 threads without IFMA, gave a p99 of **2.13 s** and a p99.9 of 2.69, on 12.75 blocks. Nothing starved. It lacked that day's savings in the desks and the lab.

| second | replies | p99 | desks' median | cores: sources, desks, relays |
| --- | --- | --- | --- | --- |
| 126 to 130, each | 280 to 1,015 | 1.2 | 0.05 | 6 to 7, 2 to 4, 3 |
| 131 | 1,886 | 1.4 | 0.06 | 8.9, 5.2, 4.9 |
| 134 | 2,784 | 2.6 | 0.65 | 12.7, 4.4, 5.7 |
| 138 | 2,729 | 2.3 | 0.32 | 12.4, 5.8, 5.4 |
| 142 to 145, each | 270 to 445 | 1.2 to 1.3 | 0.05 | 7 to 10, 2 to 6, 3 to 4 |

So the copies do what they should until the surge fills the machine, which was 93% busy. The slowest replies then had six to eight copies. We did not run it without the rule for strain, so we do not know that the rule helps here.
`deep-stock` was not run. Its copies rose by 2%, and in the simulation it has 1.47 s.

### A slower refill lost (b5f91f49)

In a burst a source makes twice the blocks that are spent, because it races and adds a forecast. With 192 in stock that looked like waste.

| 8,000 sessions | p99 | p99.9 | peak blocks a second | the surge's packets |
| --- | --- | --- | --- | --- |
| 192, as it is | **1.24** | 1.51 | 18,800 | 90,000 |
| all beyond 64 stands in for the race and the forecast | 1.30 | 1.80 | 15,900 | 86,000 |
| half of that does | 1.29 | 1.76 | 16,100 | 86,000 |
| 128, as it is | **1.47** | 1.92 | 12,100 | 68,000 |
| all beyond 64 | 1.54 | 2.08 | 9,700 | 64,000 |

**Wrong guess: that it cost nothing.** The first trial had only fresh, full stocks, and we landed it on that. A stock that has been used rests up to three tenths short, and a burst then runs out of its extra copies.

## The default stays 64

| capacity | simulated p99 | blocks a message | the surge's packets | `layers`, 40,000 sessions: one packet; a message | 400 sessions: a message |
| --- | --- | --- | --- | --- | --- |
| 64 | 1.96 | 5.6 | 55,000 | 9.89; 8.61 bits | 1.61 |
| 128 | 1.47 | 9.1 | 68,000 | 9.47; 8.03 | 1.29 |
| 192 | 1.24 | 12.8 | 90,000 | 9.28; 7.87 | 1.26 |

`layers` ran on seed 15, with each capacity's own copies. The deepest stock saves 0.7 s on a calm day, for three quarters of a bit and two thirds more packets in a surge.
In the one real surge it was no quicker than `newsday` has been. [The earlier reasons](redundancy.md#the-default) stand too. An operator with a large crowd and processors to spare can choose it.

## Nothing was found for `newsday`

Seven in ten of its slow replies are the last of their burst, which no later packet carries. But nobody knows that a message is the last until its copies are too late to win.

| 20,000 sessions | p99 | blocks a message | starved |
| --- | --- | --- | --- |
| as it is | 1.92 | 5.63 | 0.11% |
| a miss of 0.11%, which still rounds to six copies | 1.92 | 5.64 | 0.09% |
| a longer trickle | 1.91 | 5.82 | 0.10% |
| the trickle may spend down to the reserve | 1.90 | 5.65 | 0.40%, where 0.5 is the limit |

None was landed. **Not tried:** drawing a run of blocks so that one of them is sure to be quick. By arithmetic it gains 0.2 s at the same mean hold, but holds would no longer be independent.

## A lost site

A stock is lost whole, or is slow, mostly where few blocks survived. So a source with 13 or fewer now sends a second supply early, and with 10 or fewer a third. Each puts off its next ordinary slot.

| the surge's 24,000 replies | over 3 s | starved | a quiet source's packets in the 9 s after the view |
| --- | --- | --- | --- |
| before | 2.56% | 9.2% | 1.48 |
| from 14 blocks down, up to four, and no more put off | 1.49% | 7.0% | 2.00 |
| from 13 down, likewise | 1.57% | 7.6% | 1.85 |
| **from 13 down, up to three, each repaid** | **1.92%** | 7.6% | 1.69 |

Rules like the better two broke the budget of `TestALostSiteIsNoStorm`, or the cloak's of one more slot a minute. On top of the first, a quicker trickle, a lower floor and more copies at once gained nothing that luck could not explain.
**What it shows** (argued): a watcher of the link sees roughly how few blocks survived, which the service is told. The time at which a source hurries already showed that. Its gateways play no part.

**A supply that was made before the view counted as fresh,** though most of its blocks were dead. In a real flap the slowest reply had a round of five blocks with four dead, and then waited 4 s. Such blocks are now discounted by the share of their supply's first hops that have gone.
The simulation gives both ends a view at the same instant, and shows little: 4.47 s became 4.43 in `flapping-site`.

| full size, once each, on 32 threads without IFMA | p99 | slowest | starved | desks' p99 | the host took up to |
| --- | --- | --- | --- | --- | --- |
| an earlier form of the rule | **61** | 149 | 1.2% | 60 | 51%; it was stalled before the cut |
| as landed | 4.07 | 15.0 | 1.7% | 1.51 | 14% |

The second met the scenario's limits, **and not the targets of 3 s and 12.** Of its 3,677 replies over 3 s, 2,405 came in five seconds in which the desks' median rose from 0.3 s to 1.2. Before that 4% of the surge's were so slow, which is twice the simulation's share.
The three slowest sessions are K89: they spent 24 to 39 blocks, nearly all dead, and then waited for a supply. By arithmetic one session in a run still waits over 12 s, for 1.8 before. The old rule was not run beside it, and the lab's editors then wrote straight to each session's owner.

## A source that is told of a loss (2632)

Any reply's bytes now put the stock in doubt while the intake tells of a heavy loss, so the source supplies until a snapshot confirms it. In the test 26 replies of 30 had waited over 30 s more.

| `site-and-authority`, 3,000 sessions | p99 | sessions with a reply over 12 s; over 20 | sources' packets |
| --- | --- | --- | --- |
| before | 8.2 | 12; 4 | 237,000 |
| only if there is no doubt yet | 7.0 | 8; 2 | 256,000 |
| **at every reply with bytes** | **6.3** | 7; 2 | 263,000 |

The slowest, of 79 s, did not change (2180).

## What was not done

- **No rule was deleted.** The new doubt seemed to replace the one that keeps a conversation going while its stock is short. Without that, one newcomer in ten was left with 40 blocks or fewer.
- **A relay still loses its key in a short cut** (2181). Blocks that are made while one site is away all pass both of the others, so the next cut kills every one. That needs a new status in the directory.

## The small scenarios

These are all the runs, each on two threads of a busy host. In every run after the first those threads were full at times, so the waits are not only the rules'.

| | seed | p99; slowest; opening | sources behind, s | |
| --- | --- | --- | --- | --- |
| `flapping-site`, before | 27201 | 5.6; 8.2 | 2.5 | |
| `flapping-site` | 27205 | **10.7;** 15.8 | 8.7 | and a source's p99 of **8.3** |
| before, and after, side by side | 27208 | **8.3;** 13.2, and **6.7;** 10.5 | 5.5, 4.9 | in both an upload of 5 MB outlasted the drain |
| `after-the-flap` | 27203 | **17; 24** | 10 | `layers` was on the same threads, by mistake |
| | 27206 | **6.08;** 11.7 | 2.1 | |
| `site-and-authority` | 27202 | **36;** 40; **69** | 14 | beside `layers` too |
| | 27204 | 9.9; 15; 35 | 3.3 | |
| | 27207 | 8.5; 17; **never** | 1.0 | **one upload undelivered** |

So the flaps still miss. The one pair shows them no slower than before, on as many packets, but the two sides also differ by that day's other changes.
In 27207 one newcomer had no answer in 109 s (2180). And an upload of 1.35 MB had not ended after 118 s, though receipts flowed; those of 27204 went at 3 KiB/s (2721). Probably its source takes the unseen loss for congestion.

The short forms of `outage`, `hoard`, `readers` and `casting-vote` kept their limits, and `flicker` named 0.21 of the gateways, where luck gives 0.17. They ran before the discount of late supplies.
