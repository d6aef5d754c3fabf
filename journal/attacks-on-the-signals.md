# Attacks on the signals of recovery, and the slow tail

Someone who had not written [the new rules](recovery.md) tried them, at aab3a5ff. All but `flicker`, `casting-vote` and the scenarios ran in simulation. [Two leaks](bugs/bug-2630-two-leaks-in-recovery.md) were found.

## What held

| attack | result |
| --- | --- |
| `outage`, `hoard`, `casting-vote` | every limit |
| `readers`, in its short form only | every limit |
| `flicker` | 0.156, where luck gives 0.167 |
| a hoarding service also tells of a loss of 85% | at most 3,412 blocks in a minute and 11.2 packets a second, against 3,246 and 11.7. A service that lies only once a minute gets some 60% more |
| a quiet reader or source, when both its gateways leave, in outages of 40 and 200 s, and in a flap | AUC 0.47 to 0.54, with dozing or without |
| one relay, or a third of the other tiers, frames a relay or a gateway, always or by turns | nobody left the view, in 48 runs of two minutes |
| half of a layer leaves every 15, 5 or 1.5 s, as a liar could have it while another authority is away | 0.47, 0.66 and 0.89 packets a second from a quiet source, which otherwise sends 0.1. With no slot brought forward: 0.27, 0.50 and 0.88. Dozers slept on |

By reading, one authority cannot sign an outage alone, and no source sends more for a short one. The service is told the pacing, so a `constant` source hides only among such sessions, which the threat model now says.

## The slow tail

These are all the runs, unchanged, on two threads of a busy machine.

| p99, slowest; opening | seeds |
| --- | --- |
| `flapping-site` | 26301: 5.8, 7.4. 26307: **6.7**, 8.1. 26304: **72, 79** |
| `after-the-flap` | 26302: 5.7, **17.7**. 26308: **6.5**, 7.6. 26305: **7.4**, 9.5 |
| `site-and-authority` | 26303: 8.1, 16; 36. 26306: 8.5, **65; 49**. 26309: 9.1, 31; 24 |

26304 and 26305 say nothing of the rules: simulations had been started on their threads by mistake, and sources ran 18 and 28 s behind. No run left anything undelivered.

**The p99 of 6.5 to 6.7 s** is replies that are written from a second before a cut to its view. They spend the stock on dead blocks, and wait about 4 s for more.

**17.7 s is K89.** The reply took 22 blocks as the view came, of which three worked, and those were lost. The early supply of twelve never reached the stock, nor did two more at 15 and 16 s. The reserve's pairs were all dead.
The next cut's view brought the supply that served. The report counts a block as dead only while its relay is cut off, so it showed two of those pairs as lost.

**65 s is a dry intake whose source is at rest (2632).** The first flight reached the source, with a nearly full stock in its snapshot. The source sent one supply, which was lost, as were its receipts.
Another copy of that flight arrived 0.3 s later. Any reply ends a source's silence, so by reading that is why it neither insisted nor doubted. The intake spent 28 blocks in one round, and was dry 14 s after the first message.
It then waited for probes, which come half a minute apart, and of which about one in five arrives. That could also outlast a drain, and so leave an item undelivered.

**Nothing shows that the commits since c2cae0f7 made the tail.** Each row has 9,000 simulated sessions, which is 15 runs, with sealing.

| sessions with a reply over 6, 10 and 15 s | `flapping-site` | `after-the-flap` |
| --- | --- | --- |
| c2cae0f7 | 54, 1, 0 | 37, 3, 1 |
| aab3a5ff | 37, 0, 0 | 21, 1, 0 |
| the same, with no slot brought forward | 38, 2, 0 | |

In `site-and-authority` both commits had the same six slow seeds, among them 1202 (30 s) and 1775 (135 s), before the runs were cut short. Ending a silence only on the newest flight left those two as they were.
**The simulation's flaps have a shorter tail than real ones,** for no known reason, and the two commits were not compared on real processes.
