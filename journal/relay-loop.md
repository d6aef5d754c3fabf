# A relay wakes on a clock, not for packets

## The problem

`newsday` puts about 15,000 packets a second through 150 relays, and gives the whole network, intake
included, 8 cores. That is only some 250 packets a second for each relay. At such a rate a Go server
of the usual shape, with a goroutine for each link and a timer for each hold, is woken twice for every
packet, with cold caches, and never has two packets to unwrap together. We did not build that shape.
The 2 ms tick below comes nearest to it: about one packet for every two ticks.

## What we built

One goroutine does everything, once a tick (9bf0b9c). After the handshake a link's descriptor is taken
out of the Go runtime's poller and put in one of our own, so arriving bytes wake nobody. The loop reads
whatever has come, unwraps it in one batch, and writes what is due, once for each link. `crypto/tls`
allows this, because it keeps a partial record across a temporary error. Writes never block, so a
frozen neighbour costs a bounded backlog and no time.

The price is Linux-only nodes, three raw system calls, and that the lab cannot cut a link by wrapping
its socket, and must drop its packets in the hooks.

## The tick

Six networks ran side by side, so that the machine's other load fell on all alike. Each had 30 relays,
450 ms holds and 10% loss, with 20 `wick ping -i 13ms`: about 210 packets a second for each relay.
One run, 8 s, on a 32-core EPYC virtual machine with a load of 57.

| tick | timer | cores for 30 relays | times scheduled, a second for each |
| --- | --- | --- | --- |
| 2 ms | kernel | 1.79 | 557 |
| 18.75 ms | runtime (9bf0b9c) | 0.85 | 258 |
| 18.75 ms | kernel (53ae931) | 0.71 | 125 |
| 18.75 ms, `GOGC=300` | kernel | 0.74 | 130 |
| 25 ms | kernel | 0.64 | 112 |
| **37.5 ms** (c484c92) | kernel | **0.56** | 97 |

Each tick saved is worth 80 to 190 µs, several times what a packet costs a saturated
relay. We had guessed that `time.Sleep` was one wake-up. A profile showed the runtime's monitor thread
at 12% of the relay and its scheduler at another 12%: a sleep is served in two parts, whole
milliseconds and the rest, and the monitor wakes for every timer. A `timerfd`, read like a socket,
avoids both. We had also guessed that the collector mattered, but giving it more room saved nothing.

A first comparison, one network after the other, showed almost no gain from the kernel timer (3.74
against 3.57 cores for 150 relays). The machine's load had changed between the two. Hence side by side.

## Does a tick bend the holds?

A packet's arrival is taken to be midway since the last tick, and it leaves at the tick nearest to its
time. So it stays for the rest of the tick in which it came, and then ⌊hold / tick⌋ whole ones. That
number is geometric, and so as memoryless as the hold. The error is triangular within one tick either
way, 15 ms in standard deviation beside the hold's own 450, and the mean is off by tick² / (12 × mean),
0.3 ms. `TestTicksDoNotBiasHolds` checks the mean and the bound. A longer tick would save little more,
and each one is a burst that the kernel's buffers must take when a layer is down to one relay.

Gateways and intake nodes have no hold to hide a tick in, so theirs are 5 and 4 ms. A relay's has since become 56 ms,
and a gateway's 20: see [less-cpu](less-cpu.md).

## Saturated

`wick lab bench`, on the same machine under load. The relay has one link in and one out.

| | `x25519_us` | `block_us` | `relay_us` |
| --- | --- | --- | --- |
| AVX-512 IFMA | 57.0 | 60.0 (1.05 yardsticks; the target is 4) | 33.5 (0.59; the target is 1) |
| portable, `GODEBUG=cpu.avx512f=off` | 52.3 | 143.5 (2.7) | 88.9 (1.7; the target is 2.5) |

With one relay in each layer and 100 pings at 77 a second, the first layer's is sent about 11,000 packets
a second. The three together used 1.0 core, the largest 85 MiB, and the one ping that we read saw 62.5%
loss in 1,000, where the injected loss explains 61.3%.

The benchmark first sent 4,096 packets at once. On a slow build that kept the relay behind for a second,
so it shed load as it should, and the benchmark failed. It now sends 1,024.

## A gateway's share of `newsday`

Two gateways, with 6,700 links each, carried 1,200 pings a second between them. One used 0.19 of a core
and 144 MiB, with no goroutine for any link. A source's two idle links cost its own process 21 KiB of heap
and 16 KiB of stack. We then killed that gateway and started it 2 s later, on one thread. It was in the
view 0.2 s after starting, and stayed there through the handshakes. 95% of its sources' links were back
within 6 s, and all within 9 s. One run, with the machine's load at 86.
