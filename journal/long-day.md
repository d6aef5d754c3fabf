# An hour of a full line

`long-day` had twice lost a machine before its end. This is its first verdict: 2100203, seed 2605, on one machine of 32 threads with other work beside it at a lower priority.
That machine could not open 40,000 sessions in a minute beside that work, and four starts were given up. So the warm-up was 240 s and not 90, which the report records.

![the intake nodes' memory over the hour](long-day.svg)

**It exits 3.** All 1,558,414 messages and documents arrived, no session was refused, and no promise was broken. The reply p99 was 1.92 s, and the slowest 9.4. Two limits were missed.

| | measured | limit | why |
| --- | --- | --- | --- |
| the worst ten seconds' p99 | 4.53 s | 4 | Not traced. We take it for the surge, on a machine that was shared |
| a node's memory | 1,753 MiB | 1,536 | The wiped node, for some seconds, as it opened the copy that it had been sent |

## Memory levels off after twenty minutes, and not ten

| minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| median MiB, of the middle node | 960 | 1,050 | 1,108 | 1,113 | 1,138 | 1,146 |

A quiet conversation is folded after twenty minutes, so the spool grows until then. The 3% since is unexplained. The 36,000 conversations that ended meanwhile are the first suspect.

## The peak is etcd's file

etcd maps its database with `MAP_POPULATE`, so all of the file counts as the process's memory until the node can unmap it. The file had reached about 1.3 GB: twenty minutes of messages, the history between
two compactions, and free pages. The kernel could take those pages back at any time, but the limit counts them, and so does an operator's graph.

| option | |
| --- | --- |
| less history between compactions | Built (ac70be5): at most 256 MiB, where it had been half of the rest. **Not yet run for an hour.** |
| fold sooner | It would shrink the file most, for more and smaller segments. Not tried. |
| unmap while etcd opens | Only etcd's writer knows where the mapping is. By a stale address we could wipe part of the heap. |
| take the flag out of etcd's options | One more reach into its private state, and building the index reads every page that is in use anyway. |
