# What a further reply costs the desks

**The problem.** A further reply cost the intake 1.5 ms. The target was 0.75, and the floor is reckoned at 0.4.

**It was not halved. It fell by about a tenth.** Even one desk alone, with no copies and nothing to pass on, takes about 1 ms. So no design of the cell reaches 0.75 while a request, a step and a pass cost what they do.

## The measure

`scenarios/reply-cost` runs a small line with a little chat, adds 500 replies a second, and divides the rise in the desks' CPU by those. The sources' folders were in memory, and the drain was cut to 2 s.
The run ends before any line of the audit log is folded, so that is left out. The lab's own witness is counted in, at some 45 µs.

## One reply, counted

At 300 further replies a second, with the changes below but for the stack. These are totals over all three desks, so they include the fixed work.

| for each reply | |
| --- | --- |
| calls between desks | none; two in three before |
| steps; passes; commits | 3.3; 3.4; 1.5 |
| keys that every desk applies | 4.2: a head, 1.5 pages, an audit line, and 0.7 others |
| their bytes | 4.3 KB: pages 1.8, the daybook 1.3, the head 0.8, the line 0.3 |
| records read from the spool | 0.4 |
| packets in; out | 0.7; 4.4 |
| allocations | 1,400, of 300 KB |
| system calls, at 580 replies a second | about 50 |

By `perf`, before any change, as the rise over the calm stretch. It is one run on six overloaded cores, and came to 1,820 µs.

| µs | |
| --- | --- |
| etcd on three desks: applying, its log and database, sums and proofs | 370 |
| passes: choosing blocks, and filling and sealing packets | 350 |
| the editor's request: HTTP/2, TLS, JSON, the sign-in and the audit line | 330 |
| the collector, and growing stacks | 210 |
| the step | 160 |
| passing requests to their owner | 110 |
| the spool's ciphers and the archives' log | 130 |
| the mixer; the catalogue | 50; 35 |

Allocating and copying are spread over those rows, and come to a fifth.

## Each change

Six lines ran side by side, each on five threads of an AMD EPYC without IFMA, in three rounds, with their places changed. The host waited for 33, 509 and 410 s, so the last two rounds were disturbed.
Compare only within a column of one table. Each change is by itself, on 290a5ddf.

| | ms a further reply | the desks' ms a second, when busy |
| --- | --- | --- |
| before | 1.61, 1.60, 1.37 | 1,410, 1,611, 1,564 |
| requests go to the owner (b66465dd) | 1.63, 1.57, 1.36 | 1,382, 1,590, 1,538 |
| a talking session's last records stay in memory (7c62d841) | 1.58, 1.61, 1.39 | 1,370, 1,586, 1,562 |
| the archives' parts are encrypted in place (d58e5d28) | 1.78, 1.59, 1.36 | 1,478, 1,616, 1,562 |
| frames and records are allocated once (f1efd4c0) | 1.68, 1.59, 1.39 | 1,435, 1,624, 1,580 |
| a request's stack starts at 32 KiB (4ba43e8c) | 1.78, 1.54, 1.37 | 1,477, 1,596, 1,546 |

| | ms a further reply | ms a second |
| --- | --- | --- |
| before | 1.57, 1.19, 1.66 | 1,301, 1,514, 1,644 |
| etcd times no step (6104d0e9) | 1.59, 1.21, 1.64 | 1,305, 1,521, 1,630 |
| **all six** | **1.42, 0.94, 1.46** | **1,184, 1,381, 1,527** |
| and built with Go's profile-guided optimisation | 1.38, 1.01, 1.46 | 1,180, 1,418, 1,540 |
| all six, and followers that only log (d71f8cf4, reverted) | 1.29, 0.98, 1.34 | 1,136, 1,381, 1,459 |
| all six, on one desk | 0.99, 0.93, 1.11 | 748, 889, 941 |

**No change shows by itself. Together they took 7 to 9% off the busy desks in every round.** They were kept as the set that was measured. The profiles have the archives' part going from 54 µs to about 25, and stacks from 47 to 15.
A request at its owner goes deeper than 16 KiB, so those two changes probably gain only together. 97dd3829 removes 6 µs of the profile, and was not timed.

## Requests to the owner

`GET /api/shards` tells a script which shards a desk owns, and the lab's editors ask every two seconds. It is a hint, so a wrong one costs only the hop.
They now ask only with `WICK_LAB_TO_OWNER=1`, which `reply-cost` sets, since no real editor does.
In `takeover` at 0.15 of its size the desks' p99 was 0.86, 0.56, 0.66 and 0.74 s, against 0.48, 1.29, 0.65 and 0.60 before.

**The editors' program still keeps to one desk,** so its users do not get that part of the gain. It waits out a silent desk's whole time limit. If it used all three, any paused desk would stall a reply to many, for some 2% of the desks' CPU.

**Packets still go to any desk.** If a session's all went to one, a relay of the last layer could sort packets into thirds of the crowd. There is less than one for each reply, and they are passed on in batches.

## Followers that only keep a log

The prototype puts heads, open pages and audit lines in the [daybook](daybook.md). So a follower stores a few large values for each beat, and applies and indexes a conversation only when it is posted, every 20 s.
It flatters the design: no line is ever folded, no reader asks an owner, and in one counted run 1% of the replies waited past the end, probably for a head that no other desk could see yet.

It gained 0 to 4% of the busy desks, and at best a tenth of a further reply. The bytes still pass through raft, the log, the database and the archives on every desk. A log outside etcd might save up to the distance to one desk, a third.
The price would be an inbox and a search that ask the owners, and longer takeovers. It does not pay.

## Bug 1990: direct writes do not pass the queue

A small program wrote 64 KiB every 20 ms in each way at once, while 100 threads synced their own files on the same ext4 disk. These are medians in ms, of three runs of 4 s on a shared machine.

| | |
| --- | --- |
| buffered and `fdatasync`, as etcd does | 15.9, 27.7, 3.1 |
| the same, over blocks that were written before | 16.6, 29.1, 2.7 |
| `O_DIRECT` and `fdatasync` | 16.4, 34.6, 3.0 |
| the same, over written blocks | 18.1, 27.9, 2.8 |
| `O_DIRECT` and `O_DSYNC`, over written blocks | 15.6, 23.5, 2.5 |
| `O_DIRECT` with no sync, which is not durable | 4.4, 5.8, 0.8 |

The data does get through sooner, and the sync then takes as long as before. This disk has no forced unit access, so each sync needs a flush. Our reading is that the flush and the inode's write queue as any other write does.
So nothing was built, and the bug stays. A disk that has forced unit access was not tried.

## Relays and gateways

Neither has an easy top. In a seventh of `newsday`, with sessions still opening, a relay's time was 38% the curve, 15% its other ciphers and 30% its links. A gateway's was 22% handshakes, and the rest as in [hops-floor](hops-floor.md).
`newsday` was not run at full size for this entry. The desks are two fifths of its network, so these changes can give it about 3%, and not the 25 that were wanted. Nor can a cell carry twice the replies.

## Wrong guesses

- **That the wrong node was a large part.** Calls were already in pipelines, and it is 6% of a profile and 2% of a run.
- **That three copies were half of a further reply.** They are half of a calm line, whose cost is mostly the beat. At the margin they are a third at most.
- **That a flat profile would suit the compiler's profile-guided optimisation.** It gave nothing.

## What is left

One desk's millisecond is a request, 3.3 steps, 3.4 passes and one copy of the store. Each of these might give 1 to 5%, and none was built then. [Sharing requests](sharing-requests.md) has since built the first and the last two:

- Closing a page when it fills, and not at the next message, which writes it twice.
- One key for all of a group's audit lines.
- Not calling the handler again after a step that has just run the same rules.
- Not reading all of a long conversation's marks for each reply.
- One request for many conversations.
