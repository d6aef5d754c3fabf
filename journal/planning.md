# Planning

The manual said only "a core, and bandwidth". `wick network plan` is a line for each role: a machine's idle cost, and its share of each source's and each reader's.

The runs are `scenarios/extra/plan.toml`, one each, with three desks, on three threads of an AMD EPYC with IFMA. Cores are sums over a role, and so is bandwidth, which `ss -ti` gave for each process's sockets over 50 s.
Each cell has cores, the largest machine's MiB, and Mbit/s in the busier direction.

| sources, readers | relays a layer, gateways | relays | gateways | desks |
| --- | --- | --- | --- | --- |
| 400, 0 | 2, 2 | 0.033, 49, 14.9 | 0.020, 54, 6.1 | 0.28, 352, 3.7 |
| 4,000, 0 | 2, 2 | 0.103, 60, 104 | 0.059, 134, 38.8 | 0.55, 355, 31.6 |
| 400, 5,000 | 2, 2 | 0.063, 65, 58.6 | 0.040, 160, 23.4 | 0.37, 288, 15.6 |

The constants are from those, but for the desks' cores and memory for a source. The runs gave 75 µs a second and no memory, where `newsday` and `long-day` have 2.1 cores and 1,150 MiB for 40,000. So we took 55 µs and 20 KiB.

Three more runs are in `internal/command/sizing/testdata/runs.json`. Two were known when the constants were set, and the plan is within 8% of them. For the third, with 3,000 sources, 2,250 readers and 15 relays,
it gives 0.73 to 1.26 of what was measured. The authorities are the furthest out, since their cost grows with the nodes and the plan's does not.

**Far beyond those sizes the cores are rough.** For a quarter of `crowd`, on a slower machine and with faults, it gives the relays 2.3 cores for 5.41, and the desks 5.1 for 1.62: a node gives readers one core at most, and commits
grow cheaper in groups. The command says so. Bandwidth follows the packets, and was within a tenth for every role but the authorities.

A first run with 6,000 readers was thrown away: a build shared its threads, and half of them opened while it measured.

The test reads recorded runs, since a live one would depend on the machine's speed. `-lab` measures the cores and memory again.

## Expiries

`wick network expiries` asks the network, and not the folder: a certificate that was renewed and never installed still stops the line. `wick` links nothing of Lanternpost,
so it reads the key list's date from that format's first 41 bytes. `TestTheGuideFromThePackage` holds that to a real list.
