# Why TCP and TLS

**This was argued, and never measured against anything else.** Links have been TCP and TLS 1.3 since the first of them (e04ba58), and no other kind was
built. The argument was written down afterwards. The costs below were measured, but only of the design that we have.

## The problem

Sphinx hides what a packet says and where it goes next. A link must add three things: that the peer is the node in the roster, that a watcher cannot
see or change the frames around the packets, and that a source can get through at all, from a network that is hostile or merely strict.

## The options, on paper

| | for | against |
| --- | --- | --- |
| **TCP and TLS 1.3** | Both are in Go's standard library, so they add no module and no cryptography of ours. Tor and other proxies carry TCP. A browser has it, as WebSocket. | A lost segment holds up all behind it. It repeats packets that Wick would have repaired anyway. A connection has state, and a dear handshake. |
| UDP, with Noise or DTLS | A mix packet is a datagram, and one loss delays no other. | A 4 KB packet is three or more IP fragments, or fragments of our own. Congestion control and the defence against forged addresses would be ours to write and to have audited. Sources behind Tor or in a browser would need TCP as well. |
| QUIC | It has congestion control, and datagrams or independent streams. | A datagram must fit one IP packet, so it would be a stream for each of ours. It is a large dependency for a volunteer's relay. Sources would again need TCP as well. |
| TCP and Noise | A smaller protocol, with no certificates. | One more library, and a handshake that looks like nothing else on the wire. It mends none of TCP's faults. |

Sources decide it. They need TCP whatever the nodes use, and a second kind of link is more for an auditor to read. We also guessed that a segment's delay
would hardly show beside holds of 450 ms. Only the key in a certificate counts, so no certificate authority is trusted.

## What it has cost, as measured

| | where |
| --- | --- |
| TLS is 13% of a relay's CPU, and system calls are 30%. | [less-cpu](less-cpu.md) |
| Handshakes are 24% of a gateway's CPU while sessions open. | [network-review](network-review.md) |
| A gateway with 6,700 links took 144 MiB, and 9 s to get them all back after a restart. | [relay-loop](relay-loop.md) |
| A relay that had just returned carried 550 packets a second of 8,000, since the kernel was slow to widen its window. Links now start wide. | [many-machines](many-machines.md) |
| When one machine's queue dropped 3.7 million packets, TCP timed out 2 million times. | [long-tail](long-tail.md) |
| Stalled handshakes took an authority from 26 to 808 MiB, until they were bounded. | [gateways](gateways.md) |
| `crypto/tls` answers key updates by itself, which let a peer grow a backlog without end. | [network-review](network-review.md) |

## What we do not know

The scenarios' 10% loss is of whole packets, dropped inside nodes. TCP never sees it. So our figures say what lossy and crashing *relays* cost, and nothing
about a path that loses a tenth of its IP packets, where a TCP link would be far slower and UDP might win. That is the measurement to make before anyone
reopens this.
