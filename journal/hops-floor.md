# What is left in a hop, and a million sessions

## The problem

`newsday`'s network was to take 0.70 of 085e5acd's cores. Relays are two fifths of it. **A relay costs what it did,** since most of one is cryptography that may not be weakened, and one write.

## Where a relay's time goes

Layers of 50, 8 and 50 relays on two threads of an Intel Xeon with IFMA give the middle eight the links and the packets of `newsday`: about 300 a second each. By `perf`, before any change:

| | % |
| --- | --- |
| the curve | 32 |
| Adiantum, with a new key for each packet | 13 |
| the header's ChaCha20 and hashes | 4 |
| writing, which on a loopback includes the peer's receiving | 13 |
| reading and polling | 6 |
| TLS, nearly half of it AES | 13 |
| our copies, tags and queue | 5 |
| loops, the scheduler and the collector | 8 |

Relays with a sixth of the packets took 5.9 ms a second against 20.4. So about 3 ms a second are fixed, and a packet takes 55 µs. The curve's lanes were 95% full. Without IFMA a relay takes 1.4 times as much, all of it for the curve.

## Kept

**An opinion at a node** takes 0.47 ms for 0.86, and a third of the garbage (`BenchmarkOpinionAtANode`, 161 nodes). Decoding and tallying had copied every entry through maps. It matters only while the view churns.

**A gateway's waiting frames** borrow their buffer. Each reply had allocated 4 KB, and the collector was 6% of a gateway. Not measured by itself.

## Lost

**The ciphers in AVX2 (ead4a6e8).** A library that is made for lasting keys allocated 1.9 KB for each layer, and its hash left the registers dirty eight times ([registers](registers.md)).
The price was 200 lines of assembly and 200 of Go, which tests held to the libraries' bytes at every length. We chose AVX2 over AVX-512 since Zen 3 has it too.

| warm, in µs; one run | before | after |
| --- | --- | --- |
| a reply's layer | 8.5 | 5.9 |
| opening a reply | 33.0 | 21.7 |
| a source's packet | 76 | 65 |
| unwrapping | 29.6 | 27.0 |
| a block | 36.4 | 37.8 |

Old and new relays in one network, for 20 s, in ms a second: 27.5 and 26.0, then 26.0 and 25.0. Without IFMA: 37.8 and 36.7, then 38.9 and 36.3. **That is 3 to 6%,** where the profile had promised 7 to 10.
Three of the eight relays failed to restart in those runs, so each figure is of one to four, with more packets. No AMD processor was at hand.
We took it out again: some 2% of the network's cores does not pay for ciphers of our own, which every auditor would have to read.

f4a80168 has the other patches. The first three were measured at 085e5acd, three times each, on a tenth of `newsday`.

| | result | |
| --- | --- | --- |
| the ciphers in AVX-512 | a saturated relay: 24.1, 22.7, 23.0 µs became 18.0, 19.7, 20.7 | Our own cipher code. It was not compared with AVX2 on one machine. |
| packets of 2,304 bytes | cover's bytes fell 44%, and a saturated relay took 20.6, 17.2, 17.7 µs. `newsday`'s cores did not change. | The p99 rose to 2.22, 2.11, 2.02 s, uploads fell from 58 to 32 KiB/s, and the slowest opening took 11 to 22 s for 7. |
| a ping every two minutes | no gain, in two noisy runs | |
| the ladder's 19 by a shift and additions, to spare Intel's one multiplier | 32 products: 283 to 305 µs, against 309 to 324 | Under 2% of a relay, and more instructions on an AMD. |
| and its carries by `VPMULTISHIFTQB` | 356 to 372 µs | That patch was not kept. |

On paper: a packet's two multiplications can share their doublings, for 11 to 19% of the curve. But both must then be done on arrival, and lanes that blindings now fill would be idle, which costs about as much.
Counting the vector operations of four shapes of comb gave 21% at best, for a second implementation of the curve.
[A key for each hop](sphinx-variant.md#measured-again-in-a-network) halves the curve, but is a new form of packet. The links' own records ([huge-pages](huge-pages.md)) would save about 6% of a relay and 11% of a gateway, by the profile, but would be our own TLS.
A tick of a quarter of a hold might save 8%, but some replies would then come sooner than their holds allow. So what was left was to send [fewer packets](fewer-packets.md).

The 3 ms are not all fixed. Much of a light relay's time is batches of the curve with most lanes empty. At `newsday`'s load, all that is outside the packets' way comes to 11%.

## A million sessions

**128 gateways did not come up on seven threads.** `crowd`'s 281 nodes make 18,000 links as they start, which starves the authorities. Nodes then took that for an outage, and each dialled every gateway: 35,000 links more, each with a whole directory.

| one run each | |
| --- | --- |
| as it was | not up in 170 s |
| each node dials twelve gateways | up after about 45 s, and a flurry of evictions |
| and cheaper opinions, signed less often under churn | not up in 65 s. 90 nodes had missed the first view, and gave notices. |
| and the authorities ten levels of niceness above the rest | every node in the view after 4 s, and none evicted |

So on one machine the authorities need their share. The three changes stay, since each removes work that grows with the square of the network, but none was shown to be enough.
**Notices still grow so:** every node verifies every gateway's signature on each. That is 15 ms at a node with a machine of its own, and 4 s where 281 share one.

**A gateway with 15,600 links** and 50 relays on either side took 347 MiB at most, over about 100 s, with new keys every 30. 150 MiB were live, of which TLS had 120. It had 15,720 descriptors, and the units allow a million. We changed nothing.

**Replay tags** now follow the memory, at 32 bytes for each. The old 2²⁶ is what 2 GiB get. It was more than a small machine could hold, and had a large one restart at 9,000 packets a second.

**The hourly change of keys is not spread.** It cost that gateway about 0.25 s of CPU, and its sweep takes 1.6 s. Sources already renew their blocks over a quarter of the hour.
A slower sweep is a few lines, but a watcher would see when each source is sent the keys, and the service when each session begins to use them. Over a minute, that is several bits about a source every hour.
It is safe only if the keys come ahead and all sources turn at one moment, which is a new version of the link.
