# A site, or every gateway, comes back

## What a lost site costs the directory

We had assumed that a site's loss took several editions, each sent whole and verified by every source, and that probes through the lost third might convict sound nodes. None of that was so.

`site-lost` with all 165 nodes and a tenth of the sessions, on seven threads, at d8513899. One run, seed 11. Times are from the nodes' logs.

| | after the cut | after it healed |
| --- | --- | --- |
| a majority has signed, so relays and desks have the view | 1.70 s | from 0.6 to 4.5 s, and the desk at 6.1 |
| gateways publish it | 2.08 s | from 1.9 to 5.1 s, and 7.1 |
| editions | **1** | **5 or 6** |
| opinions that every node verified | 5 | 31 |
| sound nodes evicted or charged | 0 | 0 |

A gateway then takes 0.7 s to reach 6,700 links, by its own limit. Of the 2.08 s, all but 0.4 is the wait for four heartbeats. A shorter wait would evict a node that only stalls, and that kills its blocks, so it stays.
The lab's cut drops packets in its hooks, so no run here shows what the kernel still holds when a real one heals.

**Healing was the costly half.** The nodes came back over seconds, and each opinion had 165 nodes tally again, which slowed the rest. Under that load two gateways also published different views.

### Nodes that left together return together

| where to wait | |
| --- | --- |
| at the gateways, for the five-minute beacon | On paper. A source's only gateway, a desk or a layer's last relays cannot wait, and desks and sources would go by different views for minutes. |
| at the gateways, for longer than 0.5 s | On paper. Every node would still verify every opinion. |
| **at the authorities** | Kept. Nodes, desks and sources all see one step. No format changes, and an authority of an earlier release only votes sooner. |

An authority repeats its last word on a returning node until all that left within 2 s of it are back, or for 3 s. Nobody waits whose tier has lost half, and no intake node does.
So the most that a node gains by staying away is to keep its companions out for 3 s more, for all sources alike.
`TestASiteThatWasCutOffReturnsInOneView` has a third of the network wake over 1.5 s, and holds it to one view.
In the same run again, at abbb1e75, all 55 relays and gateways were signed 1.6 s after the healing, and published in **one** edition at 2.36 s. The desk followed in a second, at 4.1 s.

### What waited for a link

A node that is cut off keeps its old view, and so kept 32 packets for each neighbour, for as long as the cut lasted. They left when it healed, even for a generation that had since ended.
They now wait for 5 s at most, and the view is asked again before they leave.

## First links after every gateway has restarted

`blackout`'s first fault, with 8,800 sessions and three gateways on seven threads, is as short of processors as the full one. At d8513899, in one run:

- Half of the first links were back after 2.6 s, and all after 3.8. Second links came from 3 to 11.5 s, so they were not in the way. No handshake was wasted.
- A first link cost the machine 2.6 ms. TLS took 0.67 at the gateway and 0.8 at the source, and the network's other work about 0.7.
- A restarted gateway published a view without itself at 0.21 s, and then kept the gap between editions. So no source could send before 0.96 s. Its first edition now begins no gap.

Then 2,500 bare ports, two gateways and 38 relays on two threads, with the gateways away for 5 s. Two runs each:

| first links, in seconds | p10 | p50 | p99 | |
| --- | --- | --- | --- | --- |
| before | 1.14, 1.28 | 2.41, 2.36 | 2.66, 2.65 | |
| **key shares made while the gateway is away** | 0.70, 0.55 | **1.90, 1.71** | 2.32, 2.23 | Kept. |
| and P-256 for X25519 beside ML-KEM, since Go has assembly for it | 0.62, 0.76 | 1.45, 1.81 | 2.24, 2.25 | Within the noise, and it would show a watcher the release. |
| or at most 32 handshakes at once in the process | 0.52, 0.45 | 1.35, 1.22 | 2.33, 2.31 | Not in the client. It only orders the sources that share one process, as real ones do not. |

A prepared handshake is `crypto/tls`'s own, paused at its first write. Nothing of it has been sent, and it is used once, so it links nothing.

The run of 8,800 again, at abbb1e75, which also has cheaper sources in the lab: half of the first links were back after **1.5 s,** and all after 3.0. Replies that waited over 7.5 s fell from 91 to 42. At that scale the whole scenario's limit allows about 108, for both its faults.
In it the three gateways were signed in two pulses, and the last waited out the gap until 1.18 s. So a gateway's return now keeps no gap. The authorities' limit of six generations a minute still bounds those editions.
With that, on another seed at 6963b9e3, all were published at 0.43 s. Half of the first links took 1.8 s, all took 3.0, and 49 replies waited over 7.5 s. So the handshakes decide, and that change showed no gain.

### Not built

- **A handshake of our own,** on circl's ML-KEM and X25519. We estimate 0.6 ms for 1.5. It would be cryptography of ours in the trusted core, and TLS would have to stay beside it for years.
- **A new link's view as changes from a public base.** Editions are changes already, and only a new link gets a whole view. Its 15 KB are under a twentieth of that link's cost.
  A source would have to say which base it has, and so how long it has been running; a restarted gateway has no base; and it takes a new version of the link. It would pay only where a gateway's wire is the limit:
  15,600 links and 290 nodes make about 420 MB, of which first links need half.
