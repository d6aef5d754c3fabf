# Packets of 2 KB or 4 KB

The size is one constant. 38e63c7 has 2,272-byte packets (2,058 of payload), 10c4846 has 4,096; e8d3f6c
went back. One run each, seed 11, on machines of 8 cores.

| | 2 KB | 4 KB |
| --- | --- | --- |
| blocks in a supply | 8 | 17 |
| blocks beside a hello's post-quantum key | 2 | 8 |
| `newsday --scale 0.12`: reply p99, p99.9 | 1.82 s, 2.83 s | 1.79 s, 2.56 s |
| its uploads, median | 37 KiB/s | 61 KiB/s |
| its packets, forward and back | 302,000 | 279,000 |
| its network's cores (different machines, so rough) | 3.0 | 2.4 |
| `archive`: uploads, median | 75 KiB/s, a miss | 156 KiB/s |

**Chosen: 4 KB.** A packet's cost is in the curve, the system calls and the wake-up, and hardly at all in
its bytes, so half the size is twice the work for an upload. The reply wait barely cares.

**What it costs.** Cover is twice the bytes: a quiet source sends 1.5 MB an hour.
