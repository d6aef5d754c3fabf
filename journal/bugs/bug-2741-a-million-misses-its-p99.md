# 2741: `crowd-dozing` misses its p99 when a desk dies in the surge

**Found by** its one full run, at 821aa87d: see [a million sessions](../a-million.md#why-the-slowest-were-slowest).

**How it showed.** The p99 was 3.58 s against 2.3, and 2.08 outside the surge.

**The cause.** The takeover came 1.2 s after the kill, while the host was taking most of a survivor's machine. Another cell kept taking back a desk on a starved machine. The share of each is not known.

**Not mended.**

**The test.** None but the scenario.
