# Where the time goes at the peak

`peak` is three times `newsday`'s surge, 72,000 replies in ten seconds, in which the cell's leader dies for twenty. Each figure is one run at full size, on one virtual machine of 32 threads.
The desks had processors of their own, and the sources' folders were in memory.

## Before: 558a14e7

The host took at most 2%. Everything arrived. Waits are in seconds, over 88,385 replies.

| | desks of three cores: median | p99 | the slowest 1% | desks of one core: median | p99 | the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| at the editor: behind its last request, or refused | 0.27 | 2.43 | **1.92** | 10.15 | 59.39 | **60.73** |
| the desk and its commit | 0.30 | 1.57 | 0.71 | 2.38 | 10.82 | 0.06 |
| until the winning copy left | 0 | 0.70 | 0.30 | 0 | 4.73 | 0.78 |
| its three holds | 0.74 | 2.01 | 1.71 | 0.93 | 2.72 | 1.37 |
| links, ticks and queues | 0.18 | 0.36 | 0.20 | 0.18 | 0.86 | 0.18 |
| **the whole** | 1.88 | **4.40** | 4.85 | 16.5 | **61.4** | 63.1 |
| the least | 0.9 | about 2 | | | about 15 | |

The slowest took 8.9 and 72.9 s. The least on three cores is `newsday`'s, since the work fits. On one core it is arithmetic: 72,000 replies at the floor of 0.4 ms are 29 s of a core, for two desks.

| cores over the 60 s: computing; in the kernel; waiting for one | three cores | one core |
| --- | --- | --- |
| desks | 2.18; 0.58; 0.25 | 1.80; 0.39; 0.31 |
| relays | 1.46; 0.64; 0.92 | 1.36; 0.59; 0.49 |
| gateways | 0.41; 0.38; 0.30 | 0.36; 0.38; 0.10 |
| the lab's editors | 0.70; 0.16; 0.51 | 1.37; 0.26; 0.15 |
| the lab's sources | 4.50; 0.96; 2.34 | 4.23; 1.08; 0.62 |
| at worst: the machine; the desks' disk | 82%; 26% | 52%; 21% |

No phase must be finished by all machines, so there is no tail of machines.

**Why the last were last.** On three cores a request took 0.3 to 1.6 s, and a conversation's twelve replies, 0.2 s apart, waited for each other's requests.
On one core the cell delivered 2,500 replies a second at first, and then under 1,000 for twenty seconds, while it refused the rest. The editors spent twice the processor time on asking again. The slowest were refused for a minute, and then took 0.06 s at the desk.

## The question for many machines

On 32 threads the changed desks pass the surge on so fast that the lab's sources and relays fill the machine, and `peak` then measures those. **Where does one cell's limit lie with the sources elsewhere, and does it still collapse (3044)?**
So `ladder`, `ladder-fault` and `peak` run once each on twelve machines of 8 cores: three desks, five for the sources, one for the editors and the archives, and three for the network.
