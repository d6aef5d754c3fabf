# What a takeover does with the stock

*Replaced: see [inheriting.md](inheriting.md).*

**The problem.** A full tip line holds 560 MB of blocks. Saving them all costs the store; dropping them
leaves a third of the sources unreachable, with no way to tell them so.

Three settings of one constant, on `bad-disks --scale 0.3` (five intake faults), one run each on a
machine of 8 cores:

| | dropped (a9a7dbe) | a reserve of 16 (10c4846) | all saved (49a18b2) |
| --- | --- | --- | --- |
| reply p99 | 139 s | 2.96 s | 2.18 s |
| slowest reply | 260 s | 10.9 s | 13.8 s |
| messages starved | 31% | 1.0% | 0 |
| largest intake, for 3,000 sessions | 208 MiB | 260 MiB | 396 MiB |

**Dropping** waits for a quiet source's next probe, which is a minute away and lost a third of the time.
Having the directory announce a takeover would be quicker, but then 13,000 sources make 800,000 blocks
just when the cluster is a node short.

**Saving all** waits least, but each supply rewrites 14 KB, and its 46 KB more for each session would put
a full `newsday` far past 1.5 GiB.

**Chosen: the reserve.** The newest 16 blocks are saved, and rewritten only when fewer than 12 of them are
left. The new owner answers on those at once, and that reply's snapshot brings a refill. A quiet source
that is not written to learns of it from its next probe, so the refills spread over a minute or two.

The reserve lists only blocks that are unspent as of the same commit, and a reply waits for that commit,
so no owner can spend a block that another has. A restore from a backup drops the reserves.

**Wrong guess.** We thought a full stock could be saved cheaply, since most sessions are quiet. But etcd
stores a value of 4 KB in 8, keeps every version until it compacts, and maps the file.
