# A source keeps three gateways, and a gateway shares by address

## The problem

Testing 817f1e4 from the outside showed that pings within the rate limit evicted any gateway in 7 s. Each four-byte ping cost a write, and
relays' links and the authorities' probes waited in one rotation with 10,000 strangers. Doing that to three gateways of four moved 100
of 100 sources to the fourth, since a source drew its spares from those that worked. So anyone who ran one gateway could see every
source's address. Stalled handshakes also took an authority from 26 to 808 MiB, and twenty packets a second switched off a relay's loops.

Figures are from one run each, on a 32-core machine whose load was between 40 and 700.

## The sample (67718d4)

We took Tor's rule: draw a few from all that there are, keep them, and prefer being cut off to being moved. Three things were not obvious.

- **Saving the sample is not enough.** Nothing is saved until the service answers, so an attacker who keeps a new source from connecting gets
  a new draw at each try. And a service can end a session, after which Reconnect starts in a new folder. So the draw is a hash of the folder's
  key, the service's address and each gateway's identity. We first put the folder's path in too, for programs that use one key everywhere, and
  took it out for the sake of Reconnect. A new codename still draws again.
- **Days are counted, not measured.** "Down since three days ago" is true of a source that ran for a minute last week and a minute today, or
  whose clock has jumped. So a gateway is marked at most once a day, only while another works, and goes at the fourth mark. A source with
  all three down cannot tell that from being offline, and waits for the person.
- **A relieved standby cannot hang up.** The intake holds blocks that end there. It stays connected for two key lifetimes.

Dropping at once a gateway that has left the signed roster would be tidier, but one lying authority with another down could then move everyone.

`herd` gains no source of 400 in ten minutes, and all of them in its control. The price is availability: on a network of four gateways, taking
down three cuts off a quarter of the sources, where before it cut off none.

Since sources now wait for their gateways, a long probation would turn seconds of attack into a day's outage. A gateway's is capped at two minutes (2abaedc).

## Floods (bf2a2c1)

| option | |
| --- | --- |
| a fixed limit for each address | Not built. It refuses a Tor exit's honest crowd, and the lab. |
| hang up on the greediest when overloaded | Not built. It needs a threshold, and in an honest rush each hanging up buys a dearer handshake. |
| **fair queueing by address** | Kept. It has no threshold, does nothing while there is time for all, and leaves the slowing down to TCP. |

Turns are measured in time, not bytes or frames, so it does not matter which cheap thing an attacker finds to be dear. Probes now come under the
authority's identity. That lets a gateway treat them better than sources, but it could already tell them by their address.

Handshakes needed the same. With one thread a semaphore does nothing, because each handshake runs to its next read before any other can find the
processor taken. So the first to take it yields once. The newest is served first, since the oldest is about to be put out.

| flood, on real processes | before | after |
| --- | --- | --- |
| pings, up to 10,000 links to each of three gateways, 60 s | evicted in 7 s; 100 of 100 sources moved | no eviction, strike or move |
| 2,040 stalled certificates at an authority | 808 MiB | 31 MiB |
| 3,000 handshakes at a time, 82 Mbit/s, 40 s | | no strike; 42 honest connections of 42, median 0.53 s |
| one-byte TLS records, 277 Mbit/s | | no strike; 104 of 104, 0.07 s |
| packets of noise, 3.2 Gbit/s | | no strike; 99 of 99, 0.09 s; **1,692 MiB** |

The last row was a surprise, since every queue was bounded. All links borrowed buffers from one pool. One that had grown to a megabyte as a
relay's backlog was next lent to a stranger, for a frame that it had not finished. With two pools (2e0abb1) the same flood takes 140 MiB.

## Loops

The floor is a third of the crowd, 1.85 loops a second, which is what relays already sent on an idle network. By arithmetic it adds about 3% to the
relays' packets on `newsday`. A relay counts its loops' returns, and an alert reads the count. It does not stop by itself: that would be a new way to evict it.

## Built and withdrawn: blocks that outlast a gateway's restart

In 0942c08 a gateway kept its live mixing keys in a file, and the last layer forwarded to its old generations, so that old blocks worked after a
restart. It allowed one replay for each restart, and gave up the rule that mixing keys exist only in memory. The sessions turned out to ride out
a restart of every gateway without it (a simulated `blackout` had a p99 of 9.3 s), so 8a31acf removed it.

Real machines did not ride it out. [stubs.md](stubs.md) reaches the same end with no key on disk.
