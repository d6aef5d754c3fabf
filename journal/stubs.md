# Blocks that outlast a gateway's restart

**The problem.** In `blackout` every gateway restarts, and later every intake node. The limits are 13 s at p99 and 25 s at worst, and we
had 19.5 to 25 s, and 30 to 36. The simulation said 9 s, because it has no processor. So we drew the real run second by second: waits, replies
spent and opened, and each role's cores. [long-tail.md](long-tail.md#the-runs-after-stubs) lists the runs, and machines B and C.

## Where the seconds went

| on C, at 97b0a39 | |
| --- | --- |
| a restart killed every block | sources made up to 137,000 a second, against 21,000 |
| handshakes were wasted | sources spent 290 core-seconds on them. They spend 63 when each is done once |
| the intake's restart | 8.4 s: 2.8 to check the spool, and 5.0 for etcd's index and an election |
| the desk's backlog | 3.5 s more |
| sources looking in afterwards | 30,000 packets a second for half a minute, against 9,000 |

## Stubs (a6b744d)

A gateway's hop does nothing to a reply's payload. Its key only opens the mailbox and the label, and the source knows both.

| option | |
| --- | --- |
| save the gateway's keys | Built earlier and withdrawn ([gateways.md](gateways.md)). It puts a mixing key on a disk, and allows a replay for each restart. |
| leave the keys with the authorities | On paper. The replay tags are still lost. |
| register every block with its gateway as it is made | On paper. That shows the gateway which packets are supplies. |
| **after a restart, the source names its unused blocks** | Kept. No key is saved, and the list of what may still pass comes from the one party that knows. |

The name is six bytes of the MAC that the gateway will see. It costs a source 3 KB more of credentials (12.3 KB, of 16), and a gateway 2.8 KB on each new link.
A first idea was for the gateway to send the stub on in place of the label. But a source forgets a block's route once a snapshot says that it is spent, and replies overtake each other.

The larger change is that a gateway which leaves is now *absent* and not dead, at both ends, so its return undoes the doubt. The intake used to multiply each loss into its blocks. A probe that landed
just after the gateways died would then have discarded a whole good stock. And since a route now names its gateway, two rules became one: a stock is renewed when the source uses neither gateway of some pair.

**What it shows.** A last-layer relay sees that a block is older than its gateway's restart. The gateway learns how many blocks a source has with it. All the figures of `outage` that we compared are the
same as before, to three places, on one seed. That attack has no gateway that returns, so the rest is argued: an old stock stops showing whose gateway it was.

## 80,000 handshakes

The lobby served the newest first. When sources arrive faster than they are served, a handshake's second step then waits behind everyone's first, and is put out with the dear part done.
Now what is begun is finished first (3d12172). That still takes 8 s on C, and 12 on B. But one link is nearly as good as two, so first links should come first.

| 10,000 sources and three gateways, side by side | p90 of the messages that were due as the gateways died |
| --- | --- |
| both links at once, against a head start of 3 s for one | 11.9 s, **9.4 s** |
| one handshake at a time, against the same head start | 11.1 s, **9.0 s** |

The head start is now eight times as long as the first link took, up to 8 s, so a healthy network has none (cf1bb8a, cfcb33e). Reading the slow run on B also suggested that sources who had
waited 8 s were adding their standbys' handshakes to the crowd. They now wait while a first choice has just begun to answer. We made both changes together, and did not count the standbys.

## The intake's restart

- **Checking the spool** copied every value twice, on a heap of a few megabytes. Without the copies it takes 0.4 s for 1.4 to 2.6 (aea07aa).
- **etcd's index** takes 3.3 µs for each of a million revisions, half of them live. We guessed that the collector was to blame: with it off, 3.5 s stayed 3.5. It is now most of the restart.
  etcd also maps the whole file, which is why a restarted node's peak is 1.5 to 3.5 GiB. Neither was changed.
- **The backlog** drained at a few hundred messages a second. Dumps showed etcd's one writer, and a compaction that had resumed, waiting for the readers of the index. The rule that loading gives way had been
  tuned on four cores, with one loader, and 32 threads had eight. With two the backlog took 1 and 2 s on B, for 4 s in both runs before (5d633e3).
- **Looking in** is for a restore, but followed every restart. On B it filled the machine, and replies waited 22 to 28 s well after the intake was back. The view now has the spool's era (9c7a66f).
  The price: a service whose disks are all put back to an older copy keeps its era, so its quiet sources find out by their ordinary knocks, in minutes.

Also, the silence of an outage was counted towards backing off (9c3e72c), and an opening took its service's absence for a jam (62b59b1). The slowest opening went from 171 s to between 51 and 102.

## Tried and dropped: renewing later

When one gateway dies, thousands of sources in conversation replace their stocks at once: 150,000 blocks a second, just as a takeover begins. Spreading that over 15 s halved the peak on B.
But the desk was no quicker, in one run on a host that was far busier, and the simulation's p99 went from 1.85 to 1.88 s, with five times the starvation. It was never landed.

## What is left

A few sessions lose three rounds in a row after the gateways' restart, and once that took 32 s, which misses the limit. In the two such records that we could read, the sessions had opened in a jammed warm-up. They may have
made their stocks for one gateway, whose link then came back last. That is a guess, since the record does not name a block's gateway.
