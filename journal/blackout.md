# Where `blackout`'s seconds go

**It still misses:** its p99 is 8.03 s, against 7.5. That limit allows 485 replies over 7.5 s. Each second by which either outage lasts longer adds about 270.

## The phases

One run each at full size, on 32 threads and different seeds. The second had logging of each step. Times are from the kill, and the nodes are started at 5 s.

| | before, seed 8401 | after, seed 8402 |
| --- | --- | --- |
| p99; slowest | 8.59; 12.1 | 8.03; 13.1 |
| **replies over 7.5 s in the cell's outage** | 461 | **294** |
| reading the disk, s | 0.83 to 0.97 | 0.57 |
| etcd opens | 1.21 to 1.27 | 0.95 to 1.08 |
| the spool is open, with a leader, at | 7.43 | 6.75 |
| the view and the relays' watermarks are in | 7.71 | 6.91 |
| the median waiting reply is saved | 8.3 | 7.4 |
| and arrives | 9.3 | 8.5 |
| **replies over 7.5 s in the gateways' outage** | 624 | **449** |
| those that waited arrive: p10, p50, p90 | 7.1, 8.7, 9.6 | 6.1, 8.3, 10.7 |
| the host waited, s | 123 | 48 |

The election takes under 0.2 s, notes play no part, and the cell keeps its blocks. The slowest reply of 18 s did not come again, and is not explained.

## The cell

These changes were measured only together.

- **The check of the latest records** walked the database on one thread after the examination. It now runs beside it, and takes 0.25 s.
- **The log on the disk is shorter,** since a start reads it three times. A snapshot is taken twice as often, and a released file goes within a second, where etcd took up to 30. A closed log unlocks every file, so a file counts as released only while the log is open.
- **A restarted node takes its shards back in the write that ends its old tenure.** It used to free them, and the nodes found that at their next tick.

What is left is etcd's index (0.83 s, one thread), our pass through the log (0.23), and the watermarks (0.13). The relays could be asked while etcd opens, but the port would then run with no store.

## The gateways

The 40,000 first links cost the gateways about 1 ms each, nearly all in TLS, and the sources almost as much. That fills the machine for four seconds.
All used to begin within 1.5 s, and so nearly all ended at the last. Now a source's links share one schedule, spread evenly over 2.9 s, and a source that has just had a reply goes first.

**That is still faster than this machine takes them.** Half had begun 1.5 s after the start, and half had their view only after 3 s. So the first tenth gained a second, and the last tenth lost one.
Strict order would leave about 150 replies late, by arithmetic, and the scenario would then just pass.

| | why not |
| --- | --- |
| Spread them over four seconds. | Two tests hold a source to 3 s, and a small network would wait for nothing. |
| Links that take their pauses one after the other. | Built first. It broke those tests. |
| A gateway begins only so many handshakes until their peers answer. | On paper. It would slow real gateways, whose peers are far away, to help sources that share a processor, as real ones do not. |
| A longer head start before second links. | Not tried. A quarter of them began before the first links had ended. |
