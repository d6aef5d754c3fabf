# How the lab runs

The details behind [docs/lab.md](../docs/lab.md), as of b2a2f602.

**Congestion on real links.** Two scenarios in `scenarios/extra` need a host's link to be capped, as by

    tc qdisc add dev eth0 root tbf rate 2mbit burst 64kb latency 2s

| scenario | hosts | cap |
| --- | --- | --- |
| `thin-uplink` | one with no role, and one for `source` | 2 Mbit/s out of the source's |
| `crowded-uploads` | nine of 8 cores: three for `source`, one of them `editor` too; two for `relay`; one for `gateway authority`; three for `intake` | 885 Mbit/s into and out of each of the relays', which is 50 uploads at the top rate |

An eviction is a `verdict` line in an authority's log.

**Power cuts.** Any host but the editors' can be started again with the same command. It rejoins with what `--data` has, and records its outage as a `kill` of all that it runs.
`--out` is not synced, so keep it on a disk that the cut spares, or fetch it often.

**Partitions** that the scenario does not list are not in the record, so promise 5 is judged as if the network had been whole.

## Several cells

`intake = 24` makes eight cells of three. Sources choose among them as they would in the field, and faults draw their targets from all. `nation` fits one machine at `--scale 0.02`.

Such a scenario is cut into **districts**, one for each cell. District *d* of *n* has every *n*'th session and rank, and the traffic that falls to those. It has its own sources, editors
and judge, though its sources spread over all the cells. So give the `editor` role to about one host for each cell.

At the end, every host hands each line of its records to the judge of that line's district, which waits four minutes for a host that may be lost. That leaves a choice:

| you fetch | `merge` |
| --- | --- |
| only `judged/`, from the editors' hosts: about 25 bytes for each message | adds the judgements up. The report is the same, but there is no history |
| every host's `parts/` | judges everything again, and writes the history too |

## How a run works

A run is a plan and a start time. Each process of a district draws the same traffic and faults from the scenario's seed, and plays its own part of them. No process takes commands.

| process | what it runs |
| --- | --- |
| relay, gateway, authority | the node itself, with the lab's hooks around its packets and sockets |
| intake | what `lanternpost-desk` runs, on its default settings: the node, the newsroom, and the desk, over TLS |
| archive | a share of the bucket, on disk, beside the editors unless a host names that role. No fault strikes it, and its CPU counts as the intake's. `WICK_LAB_FOLD_AFTER=5s` hurries folding into it |
| source | up to 2,500 conversations: the real client, each with its own connections and folder. Or as many readers |
| editor | one district's editors, its board and its judge. It is never a fault's target, nor counted in `cores` |

The **board** holds what a plan cannot know: which sessions have opened, and how many messages are still owed.
The drain ends once nothing is owed in any district, nobody is still opening, and the intake has the last acknowledgements.

**Editors** sign in during the warm-up, and write by the client of the editors' program, audit log and all. So [their requests are shared](sharing-requests.md) while a desk is slow. They batch as a script does. A message leaves the moment that it is due, to the nodes of its cell in turn.
If a request for that session is under way, it queues, its wait counts, and it goes in the next batch.

Editors and sources [seal](../docs/sealing.md) what they write, except with `--day`. A desk records a source's entry as it came, and that is opened and verified when the record is merged.
The lab's editors read no inbox, and do not follow the desk's changes as a real editor's program does. They ask for a source's key a second before they first answer it. `source_wait_s` ends when a desk has the entry.

Editors are not told of faults. A request goes to another node, under the same id, when it fails, when it has waited three seconds, or when its node alone has answered nobody for half a second.
Both limits grow when every node is slow. Such a node gets no more until its `/readyz` answers.
An editor who has been refused for ten seconds tries ever more seldom, and at last every five.

**Faults** that kill or pause a node are the host's signals. The others, and loss, are hooks in the process. Link delay is added to a packet's time of arrival, from which its hold counts.
A slow disk is a seccomp filter that holds up each `fsync`. For a fault on a leader, the first district's editors ask each cell who leads it, and the hosts ask them.
A process that crashes by itself is restarted after a second, and reported.

When the drain ends, the sources and the intake are killed, and the relays are stopped. Both ends are then started again from their disks and the archive alone, and what they can read there is `kept`.

Relays and gateways run with `GOMAXPROCS=1` and authorities with 2, as on small machines. Sources run at niceness 5, so that a host short of CPU slows them before the nodes.
Under root, authorities run at niceness -10, without which a network of 280 nodes does not start on seven cores.
`newsday` wants some 25 cores during its warm-up, most of them for the sources.

### Many sources in one process

Each source has its own state, keys, links and folder. Most share two things with the others in their process:

- **Their timers.** One that is two seconds away or more waits for the next multiple of 50 ms, so that the process wakes seldom.
- **Batches of envelopes,** which are packets' headers and keys. Each is drawn as any other is, and used once.

In the warm-up, a process that is short of CPU starts each session only after the work that is already due. So it has a few openings under way and not a thousand, and `sessions.late` shows the shortage.
The sessions that churn brings are never held back.

One source in 17 is a **control**, and shares neither. The report gives both groups' waits, under `sources`; the other figures are over all.
If `lag_max_s` is more than a fraction of a second, the sources were short of processors. They then sent later, and more evenly, than they would in the field.

**Readers** have processes of their own, at niceness 19, so a host that is short of CPU slows them first. Their `lag_max_s` shows that, and `packets.forward` what it spared the network. None begins to open while its process is 250 ms behind.
But for the controls, they also skip their [ballast](../docs/sessions.md), which changes no packet.

## The schedule, and the report's figures

The schedule never waits for the system. A session that is still opening when the warm-up ends leaves its share of the traffic to the others until it has opened.
One that churn brings gets traffic after seven mean round trips. One is chosen to close only after ten with no message, and stays until all has arrived.

| key | meaning |
| --- | --- |
| `reply_wait_s` | From when an editor's message was scheduled, or its source came back if that was away, to its `recv`. One that never arrived waited for ever, even if its session failed. Also `p999`; `worst_10s_p99`, of the worst ten seconds; and `busiest_p99`, of the ten busiest sessions |
| `source_wait_s`, `desk_wait_s` | the same for sources' chat; and until the desk said that an editor's message is saved |
| `open_s` | from `dial` to `open`, for the sessions that churn brings and that were not refused |
| `resume_s` | for editors' messages held up while a layer had no working relay, from its recovery; no `p50` |
| `sources` | `reply_wait_s` and `source_wait_s` of [the `control` sources, and of the `shared` rest](../docs/lab.md); `lag_max_s`, the longest that one of the rest waited for a processor. Only that takes a limit |
| `slowest` | the twenty slowest replies, with their rounds, and each wait in the parts that `internal/lab/report/slowest.go` defines |
| `reply_phases_s` | each phase of `internal/lab/report/phases.go`: `p50`, `p90`, `p99`, `mean`, and `slowest`, its mean in the slowest 1% of replies |
| `threads` | by role, in cores: `computing`, in the `kernel`, and `runnable`, which waited for one |
| `strain` | `limit` is `host` if the nodes' processors were 95% busy, or a machine 5% stolen, for three seconds, or else `lab` if the sources' own were as busy, or sources, readers or editors fell half a second behind, or else `none`; with those figures |
| `undelivered`# | messages and documents that did not arrive, or were never sent |
| `upload_kib_s`, `download_kib_s` | `p50`, `p10` and `count`#, for documents of 100 KB and more |
| `sessions`# | `peak`, `refused`, `failed`; `late`, still opening when the warm-up ended; `unopened`, still so when the drain did |
| `starved_share` | of editors' messages, those that waited for a block |
| `blocks` | `issued`#, `spent`#, `held_max`; `per_message`, spent on `data` after the warm-up, for each editor's message; `reopened`#, which opened a second reply |
| `credential_bytes_max` | the most memory that one source held for opening replies |
| `live_keys_dropped`# | replies that reached their source on a live block, and could not be opened. A block is live until it is opened, its keys expire, its source restarts, or 60 s after that learns that it is gone |
| `readers`# | `at_start`, when the warm-up ends; `peak`; `ended`, which were refused, failed or made way; and `lag_max_s`, as for sources, which does not scale |
| `packets`# | `forward` (all that sources and readers sent), `cover` (part of those), `reply`, `dropped_by_fault`, `dropped_by_overload` |
| `measured` | over every copy of every reply: `loss_one_way`; `one_way_s`; `reply_hold_s`, a third of that less the links' delays; `asked_hold_s`, the mean hold that blocks asked of one relay; `early_share`, which came sooner than their holds allow; and `queue_s`, the mean transit beyond holds and links |
| `cores`, `rss_mib_max` | CPU, and the largest process, for `relay`, `gateway`, `authority`, `intake` and `source`; `network` is the first four |
| `intake_disk_mb_s` | what the busiest disk under an intake node took, from all processes |
| `sources_moved` | whether any host had [`WICK_LAB_SOURCES`](../docs/lab.md) set, so that the run is not the scenario as written |
| `crashes` | processes that failed with no fault to explain it |
| `clock_error_s` | the furthest that a host's clock was from the editors'; nothing is corrected |
| `expect`, `violations` | which limits were met, and which promises broken |

## The checker

It reads only the record. Its tests plant every break below.

| promise | broken when |
| --- | --- |
| 1 | replaying `stocked`, `spent` and `discarded` since a node's takeover or restart gives more blocks than the capacity, or the intake itself counts more |
| 2 | a block is `spent` twice, by any nodes, or `opened` twice |
| 3 | a message arrives or is kept twice, changed, unsent, out of order or past a gap |
| 4 | a message is `acked` or `recv`, and not `kept` |
| 5 | after a standstill, a waiting stream delivers nothing within ten round trips, each lengthened by its chance of being lost: 70 s at a `loss` of 0.10. An open failure, a source that is away, another standstill or the run's end excuses it |
| 6 | the intake has a connection with a source, a gateway or the middle layer |

A *standstill* is a time with no working relay in some layer, no gateway, or no majority of the session's cell. Round trips count as at least three seconds here.

SIGKILL does not empty the kernel's cache, so a missing `fsync` needs a power cut to show. Of promise 6, a record shows only whom the intake spoke to, and not what it could infer.
