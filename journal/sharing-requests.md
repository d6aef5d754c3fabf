# Replies that wait share a request

**The problem.** In a flood a quarter of the desks' time went on the way from the editor to the step. [What a reply costs](desk-cost.md) left five savings unbuilt. This entry has the editor's half of them.

## Where it went

Three desks of half a core, 5,000 sessions, 36,000 replies in 10 s, and the leader killed. These are the desks' seconds in one run at 558a14e7, of 45.0 in all.

| s | |
| --- | --- |
| HTTP/2 and its TLS | 2.9, and 0.6 for handshakes: a connection takes 32 requests |
| reading JSON | 2.2, nearly all of it the texts' base64, and again at each refusal |
| the handler, the sign-in and the audit line | 1.4 |
| passing a request to its owner | 1.6 |
| the reply's step | 1.3 |
| the catalogue | 0.4 |

**In `peak` on three cores, the slowest replies were not behind the editor's last request.** In the four seconds after the failover a request took 0.4 to 0.9 s, but a conversation's first request *left* 2.0 s late. The lab's editors were still fetching the conversation. They did that one at a time, over 256 connections to each desk, and each fetch waits twice for a majority. The editors' program fetches 256 in a call.

## What was built

- **Submissions share a request** (`desk/remote/share.go`). The editors' program spaces its requests by an eighth of what the desk lately takes, or asks it to wait, up to 100 ms. What waits meanwhile goes together, with its texts as bytes. The desk serves each as if it had come alone, with its own line, refusal and answer, and sends each answer when it has it. One that is alone goes as before.
- **A script's batch is told at once that a desk is busy.** The program had kept it for up to 20 s, while the next messages queued outside it.
- **One page for a step's messages,** up to 16 KiB. It is closed by the step that fills it, and an empty open page has no key. Twelve replies of 700 bytes had written six pages, and read them back to send them. Now they write one.
- **An index of marks in memory.** Each message had read all of its conversation's marks, which can be 5 MB. Now the last record is read twice in 16 messages.
- **Requests share the checks of a sign-in.** Once a check took over a second, each request made two of its own, one after the other. Now one that is under way covers a request just as one that is done would, and one begins five times a second.
- **The lab's editors** write by the program's own client, fetch many conversations in one request, and leave a desk that is not ready. They come near a script at the editors' program, but are somewhat gentler: [the manual](../docs/lab.md#how-a-run-works) lists the differences.

## Each change

`BenchmarkReply` in `lanternpost/desk`: three desks and the client in one process, on two threads of a busy EPYC. A message has 700 bytes. The figures are µs of processor for each, fixed work included, with KB allocated in brackets. Each row adds to the one above. Runs differ by a tenth and more, so the bytes are the steadier guide.

| | 16 at once | 128 at once | 128 batches of 12 | one conversation of 40,000 |
| --- | --- | --- | --- | --- |
| 558a14e7 | 1,566, 1,642 (177) | 661, 606, 717 (148) | 126, 122 (44) | 3,249, 3,464 (1,950) |
| one page for a step | 1,798, 1,876 (158) | 689, 731, 685 (133) | 172, 89 (36 to 48) | 3,607, 3,540 (1,960) |
| the index of marks | 1,639, 1,597 (158) | 803, 852 (137), in shorter runs | 101, 132 (36) | **2,451, 2,183 (288)** |
| shared requests | 1,475, 1,579 (146) | **448, 438, 413 (115)** | 108, 124 (41) | 2,793, 3,203 (296) |
| no key for an empty page | 1,450, 1,875 (148) | 476, 418, 441 (114) | 114, 82 (35 to 52) | 2,933, 2,875 (289) |

So sharing takes a third off a backlog of single messages, and the index a quarter off a long conversation. The pages save a tenth of the bytes, and no time that this could show. The shared checks were not timed: a check is quick here.

On real desks of half a core, with 1,800 sessions, 19,200 replies in 5 s and the leader killed. One run each. The lab's own three cores were full, so the waits say little.

| | the desks' s | HTTP/2, JSON and the handler | the step | the lab's own fetches | p50; p99 |
| --- | --- | --- | --- | --- | --- |
| 558a14e7, with the old lab's editors | 14.1 | 1.56 | 0.67 | 0.37 | 5.1; 8.8 |
| pages and shared requests, with the new | 12.5 | 0.63 | 0.53 | 0.04, and 0.13 counted elsewhere | 4.4; 8.2 |
| later desks, with the old lab's editors | 12.1 | 1.54 | 0.30 | 0.33 | 3.7; 7.9 |
| the same desks, with the new | 11.5 | 0.75 | 0.40 | 0.01, and likewise | 3.2; 7.0 |

The later desks have all of the above, and also the limiter and cheaper passes, which are not this entry's. **So the new editors by themselves save the desks 5%,** though these columns fall by more. Passes and the store rose, probably because a quicker desk gets smaller batches.
The old editors, and any script at a desk, get only the pages, the marks and the checks. By the step's column that is 1 to 3% of such a flood.

At a third of `peak`, on desks of one core and with all of the above, a fetch took 0.8 s at worst, and so ended within its second's lead. In the failover's second a reply waited 0.8 s for its desk, and 2.2 at p99. Two seconds later that was 0.5 and 1.1.

## Wrong guesses

- **That sharing the request was the saving.** With JSON inside it, HTTP/2 fell from 2.9 s to 2.0, and JSON rose to 2.6. The texts had to leave the JSON.
- **That the gap should follow the number of requests unanswered.** A refusal is answered at once, so under overload a third of the handler's time was still in requests that came alone.
- **That a longer gap would pay.** A third of the desk's time, in place of an eighth, saved 3% of the allocations at 800 messages a second.

## Not built, and what is left

- **One key for a group's audit lines.** A line must be in its message's own commit, so this is the store's work, and changes what a spool holds. A line is one key of a request's three.
- **Sending to the owner.** It splits each request three ways, for some 2%.
- **Giving up one submission of several.** A desk drops a shared request only once nobody waits for any of it.
- **A head lists its segments,** up to some 10 KB, and the last record of marks is written again after each 16, at up to 80 KB. Both grow with a conversation, and both need a new level of the spool.
- The rest of this half is flat. At 2,400 replies a second no function in it has over 1% of the desks' time: the audit line's JSON, a head's decoding, the catalogue's trees.
- **A quicker desk makes smaller batches,** and so more packets. At that load a request had 1.5 messages. What limited the run was the sources' processors.
