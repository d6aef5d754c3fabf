# One format at a time

**The problem.** Forty known issues mentioned an earlier release or a conversion, and many regressions came from a fix that had to be right for two releases at once. The desks linked
the layouts of four old levels, a conversion that could be resumed at any commit, `finish-upgrade`, a wait in which a new cell learnt the others' level, and a dozen fallbacks for calls.

**The choice.** A node serves one level. `wick-convert` brings a stopped spool or a backup to it, and no server links that. The service pauses for a new level. Within a level, nodes still restart one at a time.

## How a cell of three is converted

Its disks differ when it stops, and only the most advanced is sure to have every confirmed write. A conversion draws keys and nonces, so two conversions of one disk differ too.

| option | why not |
| --- | --- |
| Convert a backup, and restore it | A restore begins a new era. Sources are told of a loss, waiting replies of withheld histories fail, and the archive must be taken over. |
| The operator converts one disk, and empties the others | Nothing checks that it was the most advanced. A wrong pick loses confirmed writes in silence. |
| Converters run the old cluster on copies, and its leader converts | All must run at once, and be kept apart from old and new servers. One that is killed after the others have ended has no majority. It cannot run levels 1 and 2. |
| Converters ask each other how far they got, and the best converts | The same need to run together, and a second guard beside the first. |
| **Each converts its own disk, alone** | Chosen. |

These were compared by reasoning, and only the last was built. Each converted disk is a snapshot with no log, at the index `(term × 2²⁴ + index) × 8 + rank`, where the rank tells equal logs apart.
So no two disks agree, and their order is that of the old logs. The guard then does at the next start what it always does: it waits for every disk, lets only the most advanced lead, and that one sends its database.
Revisions are multiplied in the same way, so the marks of cold starts still show two histories. The cluster's ID stays, and with it the era.

The index gains three bits at each conversion. That leaves room for about seven, after which the formula must subtract a base.

The whole cell is converted in memory, and written once. So the steps lost their note of progress, their staging and their rule against repeats. `rewrite` went from 860 lines to about 600.

## Numbers

A made-up day of 900,000 ended conversations and 40,000 sessions, 873 MiB. Three desks shared three cores and one disk of a machine whose load was about 90. One run of `TestPause`.

| | |
| --- | --- |
| the converter, on each desk in turn | 21, 27 and 26 s |
| from the first until every desk was ready | 101 s |
| until the inbox was whole | 150 s |
| the converter's memory | 2,178 MiB, and 1,442 with the collector at 25%, for 1 s more of CPU |

The made-up conversations have IDs like those from before level 5, so each run also printed 900,000 names. The live conversion from level 4 took 124 and 167 s for the same size.

The desk's program went from 103,782 lines to 101,519, and `wick` from 62,905 to 61,902. The converter brings about 2,500 of its own, so the whole is 200 lines larger.

## What went wrong

- **No converted cell of three started.** A leader gives up sending its database once the log has moved past what it had applied. etcd's count of that is zero until it applies something, and a disk with no log gives it nothing. It now asks raft.
- **A document that waited in its stream was lost, from levels 1 and 2.** The transport's step that ends sessions ran before the newsroom's, which files their streams. The fixtures showed it.
- **Every account was suspended after a spool of level 2 was converted.** Its archive names no tenant, which the desk took for a restore in doubt.
- **The fixture of level 5 could not be written,** and the machine's load was blamed. In fact the story ended sessions with a hello of the tip line's version 1, which level 5 refuses.

## What earlier releases' bugs stored

| | |
| --- | --- |
| repaired | 712, by counting the documents again. 1080, by keeping *Not seen* only where it is certain. |
| ended in the desk | 1055. An upgrade is no longer a restore, so a reply from before level 5 needs no exception. |
| named | 1401 and 1641, by an audience entry with no wrap for the source. 1335 and 1642, by teams that include all editors. K35, K36 and 772, by an ID that is not the box's. K37 and K79. The accounts of K42 and 1523. |
| warned of | K66, K67, 1270 and 1621. They concern what happened after a backup, of which it knows nothing. |

The sealed ones cannot be repaired without an editor's key. The tests of naming spoil a sound fixture by hand, and do not use what the bugs themselves stored. A name may be a false alarm: a true hand-over looks like 1335.
Fresh IDs would end K35, K36 and 1270, and would change every nickname and break every link that editors have kept.
