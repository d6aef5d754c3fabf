# The lab's plan, record and checker

**One plan, drawn everywhere.** Traffic must never wait for the system, or a slow system would lighten
its own load. But a scenario also speaks of things that only a run can know: traffic goes to open
sessions, and a busy session does not close. A coordinator that chose at run time would follow those
rules to the letter, and would put a network hop, and its own stalls, before every message. So each
process draws the whole plan from the seed, with one input from the run: who was not open when the
warm-up ended. For the rest the plan leaves room (seven round trips for a new session, ten quiet ones
before a close). The cost is a bias: the busiest sessions never close. The gain is that the checker
knows what should have been sent, and counts a message that the lab forgot as undelivered.

**A system call for each line.** A buffered writer loses its last lines to SIGKILL, and those are the
ones that a fault test is about. Lines go straight to the kernel, and each life of a process has its own
file, so only a file's last line can be torn.

**Where the checker is lenient, and why.** No program can save a message and write a line about it in one
step. It can risk a missing line or a repeated one. A repeat after a crash is the very bug that promise 3
is about, so repeats are never excused, and a missing `recv` is, if the receiver was killed and the
message is on its disk. Likewise nobody writes a line when a stock dies with its process. The count
starts afresh on the signs of that, which can undercount for a moment, and cannot raise a false alarm.

**Holds are measured from outside.** A relay cannot tell replies from other packets, and the source's
own figure is what it asked for, not what happened. So `reply_hold_s` is the time from `spent` to
`opened`, less the links' mean delay, over three. Queueing counts against it.

**Speed.** Decoding JSON is spread over the cores, and a block is three numbers under a hash. A made-up
record of `newsday`'s messages with five copies each, about 1.3 million lines, is checked in 4.0 s on two
cores (`BenchmarkNewsday`). That was enough not to write a faster parser.

**Charts** are a template of SVG. The page has to stand alone, in light and dark, with fault bands and
infinite values; a script library would have to be copied into the repository to be embedded.
