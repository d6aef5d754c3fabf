# The service finds a source by pinging

## The problem

At 6dc7c98 a service with no node and no watcher found 24 of 24 sources' addresses among 200, in four minutes. It hoarded blocks, fired them in volleys, and pinged to see whose link filled.
One upload of 5 MB gave 8 of 16, with no volley at all. The threat model said that the service alone learns nothing of the kind.

`wick-lab attack volleys upload patient` now does this on real nodes, with 200 shaped links of 20 Mbit/s down and 5 up (and of 2, and 100). It has a second, sharper statistic, which looks for a faint delay and not for a full link.
Below are how many of 24 default sources were named, and their mean rank as an AUC, which luck moves by 0.06. Runs marked * shared 32 cores with a load of 100 to 300. The others had a virtual machine of eight.

## Who sets the cap

| at 20 Mbit/s | volleys, faint | patient, 20 minutes* | upload, faint |
| --- | --- | --- | --- |
| the gateway sets it: 40 replies a second on every link (caadaa8) | 0, 0.79; 0, 0.71* | 14, 0.97 | |
| the source sets it: 8, or none if it chose speed (7a76722) | | 10, 0.97 | 8, 0.99 |
| and writes each packet in four pieces (936a540) | | 1, 0.78 | |
| and rations how long a service can make it race (04504f4) | 0, 0.61; 0, 0.52* | 1, 0.71 | 1, 0.87; 3, 0.91* |
| the same in eight pieces (not kept) | | | 0, 0.80; 0, 0.82* |
| **pieces only after a long run (161d6a7), and a head start (abe3e38)** | 0, 0.64; 0, 0.51 | 4, 0.72 (no *) | 4, 0.90; 0, 0.86 |

A gateway cannot know who wants a download, so its cap must fit the fastest: five times what the busiest chat needs. The source's own costs one byte in the hello. It won, and the gateway's went in the same commit.
Looking for a full link named nobody in any run at 20 Mbit/s but one, which named 2. It named 6 to 8 of 8 `fast` sources.

**The wrong guess was that the downlink mattered most.** Either cap stops the volleys, and neither troubles the patient attacker. A ping's mean wait is the rate of packets times half the square of one packet's time on the link.
So a link of a quarter of the speed shows sixteen times as much, and a service that only says "I have no blocks" had the source race on it.

The same formula says that a lower rate helps little for an upload, which then lasts longer: the evidence falls with its square root. Smaller pieces help in proportion. So packets are cut in four, 3 ms apart.

## What failed

**Cutting every packet collapsed the full-size runs.** Gateways took 2.6 cores in `blackout` and sources 14.9, and its p99 was 87 s. We had tried it only on 200 sessions. Now 64 packets on a link go whole, and one more every 4 s, so
only long uploads and stirred sources are cut. `newsday` then had a p99 of 1.87 s and 0.68 cores of gateways, as it had with no cutting. Eight pieces would hide more, and we did not risk their cost.

**40 packets a second left `newsday`'s slowest tenth of uploads at 33.5 KiB/s,** with a limit of 32. The simulation had said 42. Those are documents of about 100 KB, so the first 64 packets now go at 80 a second, out of the same ration. That gave 43.3.

**The attack itself was wrong four times,** and each time a control showed it. Its lies spoilt a real stream, so it got half the blocks. It went on lying while it fired, it ignored lost pings, and on a machine at load 300 its volleys came late.
At 2 and 100 Mbit/s the volleys still name no `fast` source, so those cells prove little. At 2 we think that the eight fast links are all full at once, and tie.

## What it costs

| | `fast` | default |
| --- | --- | --- |
| `archive`: 20 MB, median | 784 KiB/s; 734*; 407 on eight cores at a load of 40 | 84 KiB/s; 81* |
| a download of 5 MB* | 122 KiB/s | 43 KiB/s |
| 5 MB over an uplink of 5 Mbit/s | 185 KiB/s | 79 KiB/s |
| the same over 0.5 Mbit/s, with a short queue | 10 KiB/s | 10 KiB/s |

The last is under a third of what that link allows, with either pacing. We did not find out why.

## Smaller pieces, both ways

With four pieces, 40 minutes' patience still named 6 of 24 at 20 Mbit/s. Luck moves those counts so much that we could not compare designs by them. So the attacks now also report the *signal*:
how much longer the source's own link held a ping while the service acted, before the pinger's noise is added. The formula above predicted 60 µs for the patient attack, and it measured 58.

Half of that was the way down, which was not cut at all. Most of the rest was the packets that may go whole.

| option | why, or why not |
| --- | --- |
| a smaller budget for blocks over an hour | On paper only. `newsday`'s busiest conversation takes about 8 replies a second, which is what the attacker gets, and the evidence falls only with the root of the total. |
| notice that replies are empty, or that a snapshot lies | A service can put a byte in each, and tell the truth. |
| linger for longer, so that the service cannot switch quickly | It would switch slowly. Averaging needs only the time. |
| the gateway writes one piece at each tick | A tick is 20 ms, so a reply would take 80 ms in four pieces. |
| **the gateway hands the kernel sixteen pieces, and has it pace them** (9ae8b8f) | A reply takes 15 ms, and only on a link that has had a long run. It needs no timer of ours. Not on padded links, where a pull of four bytes would buy sixteen writes. |
| **sixteen pieces up, larger if there is a backlog, and half as many whole** (9ae8b8f) | Headers then add a quarter, so more pieces would gain little. A browser's slow timers cost cover, and not speed. |
| cut an upload from its first packet | Its first 128 go whole, and we reckon that they are a third of its signal. Not built: 10 MB would give it all back. |

One run each on a virtual machine of eight cores, 909f905 and then f937ede:

| | signal at 2, 20 and 100 Mbit/s, µs | named of 24 by a faint delay, and rank, at 20 |
| --- | --- | --- |
| volleys | 5,400, 370, 0; then 4,300, **8**, 0 | 1, 0.62; then 0, 0.41 |
| upload | 33,500, 403, 24; then 45,900, **256**, 22 | 2, 0.94; then 1, 0.83 |
| patient | 58 at 20, over 4 minutes on a busy machine (31 with the new pieces); then over an hour 7,500, **13**, 1 | 6, 0.78 in 40 minutes on 161d6a7; then **0, 0.69** in an hour |

A second run of the upload, with half of the sources on WebSockets, gave 280 µs for either kind, and 0 named at 0.86. An upload over 0.5 Mbit/s went from 11.5 to 22.5 KiB/s, we think since a short queue drops fewer small pieces.

**At 2 Mbit/s the volleys now name 20 of 24, where they named 4.** The signal is no larger. The faint statistic leaves out the seconds in which a link was full, and whole replies had filled it. So the 4 was the attack's weakness.
Pacing slowly enough for that link would hold each reply for 60 ms, and the patient attacker would still find it by its uplink.

## Slower uploads, and smaller pieces

Can a default upload be put at chance at 20 Mbit/s? The trials are in 32c184f6, which was taken out again. They vary an upload's rate, and cut it from its first packet into pieces 1 ms apart, with the source's two links taking turns.

Luck moves one run's rank by 0.06. But only the link's delay is measured, and the pinger's noise is drawn. So each run's echoes were also scored again under 100 fresh draws, in three ways.
*Faint* is the attack's mean delay. *Quickest* is new, and counts the echoes that met almost no noise. *Known idle* is the same for a service that goes on pinging until it knows each address's idle delay, which a run has only three minutes to learn.
Each cell has how many of 24 were named, and their rank. Chance is 0.12 and 0.50.

| packets a second | piece, bytes | KiB/s | signal, µs | the run itself, faint | faint | quickest | quickest, known idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40, the default and control | as now | 78 | 202 | 0, 0.69 | 0.3, 0.76 | 3.3, 0.91 | 3.7, 0.93 |
| the same again | as now | 79 | 227 | 2, 0.83 | 0.5, 0.76 | 3.4, 0.90 | 3.9, 0.93 |
| 40 | 275 | 78 | 159 | 0, 0.73 | 0.6, 0.70 | 4.1, 0.92 | 4.8, 0.95 |
| 40 | 137 | 80 | 147 | 2, 0.73 | 0.3, 0.68 | 3.2, 0.89 | 3.8, 0.93 |
| 20 | as now | 43 | 85 | 0, 0.67 | 0.4, 0.63 | 1.1, 0.76 | 1.8, 0.83 |
| 20 | 400 | 43 | 95 | 0, 0.62 | 0.5, 0.65 | 1.3, 0.79 | 2.0, 0.86 |
| 20 | 275 | 42 | 80 | 1, 0.64 | 0.4, 0.63 | 1.6, 0.81 | 2.4, 0.88 |
| 20 | 200 | 42 | 76 | 0, 0.65 | 0.2, 0.60 | 1.5, 0.81 | 2.4, 0.87 |
| 20 | 137 | 43 | 60 | 0, 0.49 | 0.3, 0.61 | 1.7, 0.81 | 2.3, 0.87 |
| 12.5, a tenth of the uplink | as now | 28 | 56 | 0, 0.68 | 0.3, 0.60 | 0.8, 0.72 | 1.2, 0.80 |
| 12.5 | 275 | 27 | 57 | 0, 0.66 | 0.2, 0.60 | 1.0, 0.75 | 1.6, 0.83 |
| 12.5 | 137 | 28 | 41 | 0, 0.64 | 0.2, 0.57 | 0.9, 0.74 | 1.7, 0.82 |
| 12.5, after 400 packets at 40 | 137 | 30 | 47 | 0, 0.60 | 0.3, 0.58 | 1.0, 0.76 | 2.0, 0.84 |
| 4, a thirtieth* | 275 | 9 | 19 | 1, 0.47 | 1.0, 0.55 | 0.4, 0.60 | 0.6, 0.68 |
| 4* | 137 | 10 | 12 | 0, 0.51 | 0.1, 0.52 | 0.3, 0.58 | 0.5, 0.66 |
| 2.2* | 137 | 6 | 12 | 0, 0.51 | 0.1, 0.50 | 0.1, 0.56 | 0.3, 0.62 |

Each is one run of 5 MB. Six or seven ran side by side on seven cores; those marked * shared two with other work, at a high priority, and had their racing rate lowered too.

**At 4 packets a second the attack as it stood is at chance. The leak is not.** The same pings, read by their quickest echoes, still rank the source at 0.66, and name it four times as often as luck.
That statistic goes by how often the link is busy, and hardly by how long each piece holds it. So smaller pieces do nothing against it: their headers only keep the link busier. It needs a path whose noise has a hard floor, as the lab's has. We had no real line to try.

**The wrong guess was that pieces of 137 bytes would leave 68 µs** at today's rate. They left twice that. They do hide an upload's first six seconds, which rank 0.69 today by a faint delay, and 0.56 when cut.

**What the rate tells the service.** One rate for all tells it nothing. A share of the timed link tells it that link's speed, which it reads off the packets' numbers. If it can sort its suspects by speed, k classes of equal size give log₂ k bits,
and a rank of 1 − 1/2k with no timing at all. That is 0.75 for two classes and 0.83 for three, as much as a faint delay gives today. This is reckoned, and not run: the lab's town has one speed.

**What it would cost.** These are 300 simulated documents of `newsday`'s sizes, one at a time. Real runs are slower: 43 where this has 49.

| packets a second | 40 | 20 | 12.5 | 12.5, after 400 at 40 | 4 | 2.2 |
| --- | --- | --- | --- | --- | --- | --- |
| `upload_kib_s.p10`, which must be 32 | 49 | 38 | 25 | 37 | 10 | 7 |
| seconds for 5 MB, where the drain is 120 | 63 | 117 | 175 | 164 | 527 | 802 |

**So the default stays,** and that is a judgement. No rate closed the leak. Four a second would name a seventh as many, and keep a source online for 35 minutes to send 20 MB, and 15 hours for 500.
The other attacks were not run at that rate. A source who wants that trade has `constant` pacing, which sends at the same rate.

## What is left

Nothing makes the signal zero but sending the same whatever happens, which is `constant` pacing. Short of that, the evidence grows with the root of the time, or of a document's size.
At 2 Mbit/s one packet holds the uplink for 69 ms, so no rate that allows chat can hide. Sources are told all three, beside their codename. Pings there also show which addresses keep `constant` pacing, though not whose sessions they are.

## The source's gateways

Of five ways to name them, two closed with a few lines. Gateways no longer take the next epoch's opinions from gossip, and no longer park replies for absent owners. Replies that wait for a stub still share a queue, since after a restart they come
seconds before their sources do. That can name only a gateway that has restarted, which old blocks show anyway.

We looked for a short mend for a flickering era, and built none. An authority could hold each report for some seconds, but the service speaks to each apart, so it can make their *majority* as brief as it likes. The casting vote is the same fault with one liar.
Timing would need a gateway's work to take constant time. So the claim is withdrawn.

## A loss that was not one

Run again, `layers` left its watcher up to 0.9 bits better off than the threat model said. But 6dc7c98 itself gives the same: 2.37 and 2.48 bits for one packet among 400 sessions, against 2.37 to 2.48 now. The table was older.
Bisecting found 8d884f1, before which a fixed count of five blocks a reply applied to receipts too. Only the attack fixes that count. So its crowd had sent more packets than a real one, and the old figure flattered Wick.
