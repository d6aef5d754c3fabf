# The lab's plan, record and checker

**One plan, drawn everywhere.** Traffic must never wait for the system, or a slow system would lighten
its own load. But a scenario also speaks of things that only a run can know: traffic goes to open
sessions, and a busy session does not close. A coordinator that chose at run time would follow those
rules to the letter, and would put a network hop, and its own stalls, before every message. So each
process draws the whole plan from the seed, with one input from the run: when the first sessions
opened ([lab.md](lab.md)). For the rest the plan leaves room (seven round trips for a new session, ten quiet ones
before a close). The cost is a bias: the busiest sessions never close. The gain is that the checker
knows what should have been sent, and counts a message that the lab forgot as undelivered.

**A system call for each line.** A buffered writer loses its last lines to SIGKILL, and those are the
ones that a fault test is about. Lines go straight to the kernel, and each life of a process has its own
file, so only a file's last line can be torn.

**No excuse for a missing line.** No program can save a message and write a line about it in one step. An
intake node that is killed or cut off in mid-commit never hears that the others saved the message, and so
nobody wrote its `recv`. At first the checker excused that near a kill, and then near a pause or an
isolation too. That was the wrong end to mend: a real partition is not in the record, so a sound run on real
machines failed ([many-machines.md](many-machines.md)), and anybody else's checker would have failed it too.

| option | why not |
| --- | --- |
| save how much has been announced | a second commit for each message, or a mark that lags and needs the owner's memory to keep it |
| have the lab watch the store, as the desk does | every node would decrypt and decode every change, and it would count in `cores` |
| write the missing lines when the disks are read back | their times would be after the run, and out of order |
| **the next owner tells the whole history again** | chosen; the others were not built |

It costs nothing until a session moves, and then only if the application asks (`Events.Resumed`, on
`Tx.First`). A source that comes back does the same from its folder. The desk never had the gap, since it
watches the store.

Such lines are marked. The merge lets them stand in for *one* line written at the time, and keeps the earliest.
The first idea was to keep one line for each place in the history. That would have hidden a real bug: a
message that is announced, lost with its node, and then delivered again to the same place. Now that is two
unmarked lines, and both stay. And since every owner tells a stream from its start, the earliest times are in
order whatever the clocks say, so the excuse for a paused node's late line could go as well.

The merge at first still hid one double delivery: a node, or a source, finds a message on its disk and is then
given it as new. So a marked line never stands in for a later `recv` by the same writer.

The gap is narrow. Twelve kills and isolations of intake nodes, at 700 messages a second, left one `recv` and two
`acked` lines that only a next owner wrote, among 216,075 marked lines. Each of the 69,924 messages then had
exactly one of each. So it was too after seven pauses and kills that the scenario did not list.

**Where the checker is still lenient.** Nobody writes a line when a stock dies with its process. The count
starts afresh on the signs of that, which can undercount for a moment, and cannot raise a false alarm.

**Holds are measured from outside.** A relay cannot tell replies from other packets, and the source's
own figure is what it asked for, not what happened. So `reply_hold_s` is the time from `spent` to
`opened`, less the links' mean delay, over three. Queueing counts against it.

**Speed.** Decoding JSON is spread over the cores, and a block is three numbers under a hash. A made-up
record of `newsday`'s messages with five copies each, about 1.3 million lines, is checked in 4.0 s on two
cores (`BenchmarkNewsday`). That was enough not to write a faster parser.

**Charts** are a template of SVG. The page has to stand alone, in light and dark, with fault bands and
infinite values; a script library would have to be copied into the repository to be embedded.
