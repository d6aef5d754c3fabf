# What an editor's message costs on its way in

## The problem

The intake was to be a fifth cheaper in `newsday`. An [earlier profile](one-beat.md) had put half a core down to HTTP, and the desk's inbox was thought to take a fifth of one.
A new one (2100203, three nodes at `long-day`'s full load, 20 s, on a busy machine) shows less to win:

| of the intake | |
| --- | --- |
| 6.5% | HTTP/2 itself. By our estimate 3.5% is between nodes, and the rest from editors |
| 2.1% | the message's own step, of which 1% reads its open page from etcd |
| 1.9% | the inbox following every head, on all three nodes |
| 0.7% | the request's JSON, and its line of the audit log |
| 0.2% | checking the login |
| under 0.2% | sketching for search |

So the index and the login, which we had suspected, were already cheap.

## Calls between nodes

Two messages in three go on to their owner, about 45 a second on each link. At that rate a call pays for wake-ups, and few can ride together.
`BenchmarkSparseCalls` (7081bab) makes such calls, and answers them on a beat. These are µs of CPU for each, at both ends, at a load of 150 to 240 on 18 cores:

| | three runs, side by side | two others |
| --- | --- | --- |
| no connection: the benchmark's own cost | 205, 207, 230 | 162, 210 |
| HTTP/2, as shipped | 822, 847, 886 | 1,133, 1,255 |
| HTTP/1, with a connection for each call under way | | 775, 848 |
| frames of our own, on one connection (7081bab) | 523, 561, 578 | |

Our own frames halve the cost of the way. That is 0.08 cores by the benchmark, and about 2% of the intake by the profile, for 200 lines with their own cancelling, heartbeat and
interleaving. We went back (e2275d9). HTTP/1 gains less, pays a handshake for each call that is given up, and does not notice a dead link. Sending editors to the owner was not tried: a browser would not follow.

Growing the stacks of short-lived goroutines takes another 2.9%. We tried giving each call and each pass 16 KiB at its start. In `BenchmarkSubmit`'s profile that halved the growing, from 2.3% to 1.2%,
but a message took 1,168 µs against 1,172. A takeover would hold thousands of such stacks at once, so it was not kept.

## One line of the audit log for ten minutes

Every request wrote a line, which three nodes applied, and which was then folded, deleted and compacted. Reading has always had one line for ten minutes, so we tried the same for writing (0fc503c).
The owner decides, by the conversation's open page, so it keeps no state and a takeover changes nothing. A refused message still has its own line.

| `BenchmarkSubmit`, side by side, three nodes on two threads | CPU, µs | allocations |
| --- | --- | --- |
| a line for each | 1,318, 1,115, 1,182 | 615 to 626 |
| a line for each spell | 1,295, 1,090, 1,087 | 508 to 520 |

That is about 50 µs a message, or 1% of the intake, and leaves out the folding. In `newsday` at a tenth of its size, 6,190 messages went to 885 conversations, so up to six lines in seven go.
But the log then no longer counts an editor's messages, nor shows a second address within those ten minutes, which is how a stolen login would show. That is not worth 1%, so it was taken back.

We also ran `newsday` at a tenth, with and without both changes, side by side. The machine starved both (p99 of 68 s before, 32 after), and the intake's 0.457 and 0.448 cores say nothing.
