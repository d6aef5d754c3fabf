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

## What is left

The patient attacker ran for a whole hour only on 04504f4*, which cut every packet. It named 24, 1 and 0 of 24 at 2, 20 and 100 Mbit/s, with ranks of 1, 0.82 and 0.53. On 161d6a7, 40 minutes named 24, 6 and 0 (1, 0.78 and 0.46).
So the cheaper cutting may cost some cover. What it has left to work with is the cap itself, and about three packets a second up.

At 2 Mbit/s one packet holds the uplink for 69 ms, so no rate that allows chat can hide. Sources are told so, beside their codename. Pings there also show which addresses keep `constant` pacing, though not whose sessions they are.

## The source's gateways

Of five ways to name them, two closed with a few lines. Gateways no longer take the next epoch's opinions from gossip, and no longer park replies for absent owners. Replies that wait for a stub still share a queue, since after a restart they come
seconds before their sources do. That can name only a gateway that has restarted, which old blocks show anyway.

We looked for a short mend for a flickering era, and built none. An authority could hold each report for some seconds, but the service speaks to each apart, so it can make their *majority* as brief as it likes. The casting vote is the same fault with one liar.
Timing would need a gateway's work to take constant time. So the claim is withdrawn.

Run again with the rest, `layers` left its watcher up to 0.9 bits better off than the threat model had said: 8.1 bits for a message on five blocks among 40,000 sessions, where it was 9.0. We do not know which change did that, or whether it is luck.
