# A node that wakes cold has lost its pages too

## The problem

`newsday` took 0.80 of 6dc7c98's cores, and was to take 0.70. [cold-hops](cold-hops.md) had taken the empty wake-ups and system calls out of a relay. We profiled 30 relays of a full-size run again
(`perf`, 8 s, with IFMA, on a machine that was short of cores), looking for work that need not be done.

| a relay's time | % | |
| --- | --- | --- |
| the curve, Adiantum and hashes | 38 | the cryptography |
| writing, which on a loopback includes the peer's receiving | 17 | one write for nearly each packet |
| TLS | 13 | half of it is AES |
| reading and polling | 7 | |
| the scheduler | 5 | 18 ticks a second |
| heartbeats and views | 3 | |
| copies of our own, replay tags, loops, the collector and the lab's hooks | 17 | nothing above 3 |

Links between nodes have no keep-alive of ours. We found no large waste. The same work takes a third of the time when a relay is saturated, so what is lost is memory that has gone cold.
On a virtual machine a page's address is itself dear to find again, and Go does not ask for huge pages.

## What we did

Every ten seconds each node has the kernel collapse its heap into pages of 2 MiB (d0dd0ee). cold-hops had measured that on relays and left it, since it reaches under the runtime.
We had not measured it on the intake, which has most to gain. It needs no layout of the runtime's: only the address of one slice, from which it walks both ways.

Half the nodes of one network had their heaps collapsed from outside, and were compared with the other half. `newsday`'s traffic at a scale of 0.1, 24 relays, a load of 150; spells of 25 s. The ratio of their CPU:

| | before | after | later |
| --- | --- | --- | --- |
| relays, 12 against 12 | 1.00 | 0.95 | 0.94 |
| gateways, 1 against 1 | 0.96 | 0.88 | 0.88 |
| intake nodes, 1 against 2 | 0.96 | 0.87 | 0.86 |
| authorities, 1 against 2 | 1.04 | 0.89 | 0.97 |

What was first shipped takes only stretches that are fifteen sixteenths in memory, so that a node still shrinks after a peak. That leaves out half of a relay's small heap. Three builds in one network, six relays each, two spells of 38 s:

| ms a second | 2100203 | bece324, `disablethp=1` | bece324 |
| --- | --- | --- | --- |
| a relay | 15.04, 12.46 | 15.15, 12.49 | **14.54, 11.95** |
| a gateway, one of each | 29.4, 26.6 | 32.3, 27.1 | 26.9, 25.8 |

Relays and authorities have since been allowed stretches that are half in memory, which we did not measure again. So 4 to 6% of a relay, 3 to 9% of a gateway, and about 10% of the intake. By arithmetic that takes 0.80 to about 0.75, **which is not 0.70.** A machine that gives huge pages to all gains nothing.
A collapse copies pages, as the kernel's own compaction does, and so can leave a key in free memory until that is reused.

Two whole networks side by side gave nothing usable: at a load of 200 their sources opened at different rates.

## What was not built

| | by the profile | why not |
| --- | --- | --- |
| TLS's records by our own code | 6% of a relay, and half of a gateway's memory | We would be writing the record layer ourselves. |
| a packet's two multiplications sharing their doublings | 6% | new curve code, in assembly twice |
| fewer copies | under 1% | We had guessed 4. The second copy lands in the buffer that the first has just freed, which is warm. |
| edge-triggered polls of nodes | 1% | |
| an agent that sleeps through its beat | 1% | It also notices a clock that has stepped. |

## At a million

We read for what grows with the square of the network. None of this has been run at that size.

- **A gateway's memory.** A link holds 13 kB, half of it TLS's buffers, and garbage doubled that: 151 MiB for 4,000 links, and so about 480 for `million`'s 15,600, before any rush of handshakes.
  A gateway now keeps half as much garbage, for about 370.
- **Its places** are 17,500 with 20,000 open files. That is 12% to spare, which a quarter of the sources would use up by dialling their standbys.
- **Each edition goes to two million links,** at 25 µs each, or 50 s of CPU. We expect some 14 in the scenario, or 6 of its 95 cores. Cells that turn full and open again would each add one.
  This is the first thing to look at if the cores miss.
- **Gossip** has 55,000 links, if nodes start a second before their authorities. Each link encoded and decoded every opinion for itself. Now a process does each once (0d7dbc5).
- **A whole directory** of about 70 kB is more than a source's backlog, and bytes that the kernel had taken were counted in that. They no longer are.
- **The authorities,** simulated with 300 relays and 128 gateways on two seeds, found ten silent relays in 6.7 and 7.2 s, as they find five of 150 in 6.7 and 6.8. They accused nobody else. Each sends 330 probes a second.

## When every gateway restarts

In `blackout` the machine is full for ten seconds after the gateways return. At a scale of 0.1, dialling was 42% of the sources' CPU then, five sixths of it in the TLS handshake, and their sessions 28%.
Refused dials are a quarter of their CPU while the gateways are down, but end when those return. We changed nothing. The second link already waits for up to 8 s when handshakes are slow, and what is left to save is ML-KEM.
