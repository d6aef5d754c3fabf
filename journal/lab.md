# The lab: a run is a plan and a start time

**The problem.** One scenario has to run on one machine and on a thousand, survive the killing of
almost any of its processes, and measure a system whose CPU is counted, without being counted in it.

## Who decides what happens

*A conductor* that draws the traffic as the run goes, and tells each source what to send, would
follow the format most closely: it always knows which sessions are open and idle. But it is an agent
on every host that takes commands, it puts a control link inside every measured wait, and a host
that has lost power must be told what it missed. It was not built.

*A plan* is what there is. Every process draws the same traffic and faults from the seed, and a run
on one machine is a run on one host. A restarted process needs only the clock and its own lines of
the record. Two facts cannot be planned, and go on a board: which sessions opened, and whether
anything is still under way. The price:

- Traffic for a session that is still opening when the warm-up ends cannot be planned: see below.
- A session that churn brings gets traffic after seven round trips, open or not, and the wait
  counts. If it is refused, its traffic is dropped rather than drawn again.

## Sessions that open late

At first the plan was drawn once, over the sessions that were open a second before the warm-up ended, and
the others got nothing. That left out 42 and 56 of 100 in two runs of `smoke`, and 7,107 of 8,000 in one
of `sixteen`: the slowest sessions, so it flattered. With nobody open there was no traffic at all, and
the run exited 0.

| option | why not |
| --- | --- |
| draw over everyone, and count the wait for the opening | the format says that traffic goes to open sessions only |
| draw over everyone, and hold a message until its session opens | the schedule would wait for the system |
| **call the roll each second, and draw again** | chosen (9c63a61); the others were not built |

The draw goes in order of time, so a session that opens later changes nothing before then, and a process can
follow one plan and switch to the next. A draw of `newsday` takes about 0.2 s, and is repeated only in a
second in which a late session has opened. A session that never opens now makes the exit code 3.

`smoke` will always have late sessions. Its warm-up leaves the last one 4 s, and `Dial` returns when both
ends know that the session is open, which is two round trips: 6.2 s at the median, from 3.4 to 14.2.

## Keeping out of the figures

Link delay moves a packet's time of arrival, from which its hold already counts, so it needs no
timer. A delay line with a 4 ms grain was written for the gateway and the intake, and deleted unused
when their loops turned out to hold packets too. On `smoke`, with 450 ms holds and five links of
30 ms, replies were measured at 1.49 s on the way; theory says 1.50.

Profiles of `newsday` at a tenth, on a busy machine:

| process | the lab's share of the samples |
| --- | --- |
| intake | 1% writing the record; 5% serving HTTP, which is editors' requests and the cluster's own |
| gateway | 1 sample of 69 |
| relay | 25 of 70 in the meter, 15 of them reading `/proc/self/status` |

The guess had been that the packet hooks would be the cost. They were one sample. Peak memory is now
read every tenth second. The profiler saw only about half of a relay's CPU, so the shares are rough.

## What the first full run taught

Sixteen processes of sources, each with a thread for all 32 cores, starved the intake: the load
average passed 300, the cluster lost its majority, and opening stopped at 9,300 of 40,000 sessions.
That found real faults (calls between nodes retried every 20 ms, each on a new TLS connection), but
the starving was the lab's: real sources have their own machines. They now share out the cores, and
run at niceness 5 (bcdd144). The next run reached 21,700 by the end of the warm-up, on about 18
cores. Other work was running during both, so this is not a clean comparison.

## Editors who made a surge worse

At first an editor also tried the next intake node whenever an answer took half a second. In the
surge of a full `newsday`, messages waited up to 22 s for their commit, so by that rule each was put
to all three nodes, and each losing request cost a new connection. How much of the wait was the
lab's own doing was not measured. The first remedy, to move on only from a node that answers nobody,
still put 1,000 requests 1,324 times to a simulated slow cluster: a node that editors avoid answers
nobody. A request must now also have waited twice as long as the latest answer took.

## Reading back

`kept` is read after both ends have been killed with SIGKILL and started again. Asking the live
intake would be quicker, but would not show that anything is on a disk. The first attempt stopped
the whole network first. An intake node does not serve until it has a view, so nothing came back,
and the checker rightly reported 126 acknowledged messages lost. The authorities now stay up.

That the lab catches real losses, and not only planted ones, can be seen by rolling back a lone
intake node, which no design survives. It exits 1, with blocks spent twice, a message delivered
twice and acknowledged messages missing.

## What it does not show

- A killed source is a session dropped inside a living process. Its page cache survives, as a
  killed node's does. Only real power cuts test fsync.
- An isolated node's kernel still acknowledges TCP, so peers find out by their own timeouts, not the kernel's.
- With constant pacing, a reply's wait for the gateway's clock is counted in `measured.reply_hold_s`.

## Editors at the real desk

The lab's editors used to call the newsroom through a port of the lab's own. That left out what every real message pays
for: two reads to check the sign-in, a commit for the audit log, and the index. It also let the messages that queued for
one session share a request, which the desk's API does not. So the main figure flattered. Since d0d2ac6 each intake process
runs the desk's own server, over TLS, and editors sign in as people do. `desk_wait_s` shows the desk's part of the wait.
We expected some tens of milliseconds. That is so at the median, but in the surge the desk's p99 was 4.4 s, and
`newsday`'s was 5.3 s, on eight machines ([runs](runs.md)).

The API takes text, so an editor's content is now random printable ASCII. Nothing on the way compresses it.

How an editor leaves a dead node is part of the measure, so it should be neither stupid nor told of the faults.

| rule | what happens |
| --- | --- |
| shun a node for two seconds, then give it messages again (the old one) | by reading: while a node is frozen, messages find that out again every two seconds, at half a second each |
| ask `/healthz` of a quiet node, and move on after a fixed half second of silence | in a test where every node answered after 6 s, 1,000 requests were put 1,817 to 1,946 times. Moving on leaves gaps in a node's answers, which look like more silence |
| **the same, with a patience that grows with the latest request's time, and a slow health check not counted as a failure** | chosen: under 1,100 in that test, and a frozen node costs only the requests of its first half second |

## Wrong files

A capacity of 1 made the lab exit 4, and a chat message over 40,000 bytes was retried for ever. The class is any value
that the lab reads and a program then refuses. Copying each limit into the lab would go stale. So sizes and the capacity
use the programs' own constants, and the network's settings are shown to the nodes' own parsers, one more key at a time;
the first refusal names its line (323d772).
