# 465: purged conversations were still listed after a half-hour's attack

Its wrong answer is [closed](#the-purge-at-full-size). Its marked test has not been run. [The sixth look](../sixth-look.md) says what is known.

The attack was begun again (d3680e4e), and stopped before its purge, for want of disk: see [321](bug-321-strangers-half-hour.md). It had 8 GB after 26 minutes, and was growing by 2 GB a minute. One of ten minutes passed 6 GB before its end.
A third (ccaa33d6) had the disk, but not the machine to itself, and failed before its purge. So the purge has still not been seen again.
Whoever runs it next should give it 20 GB, 16 GiB of memory, and a machine that does nothing else.

**Found by** the half-hour's attack on three desks.

**A small form reached the purge** (c1076f28), which now [sets aside](../setting-aside.md). It had every trick, three real desks and a bucket, on three cores in all. The constants of `trialFor` were changed by hand: five minutes, 12 Mbit/s, 60 sessions at once and 50 honest sources.
The purge took 16 s over 5,663 sessions, of which 3,087 were conversations with messages. None was listed afterwards, every desk stopped, and newcomers got in. Replies' p99 was 1.3 s, and a desk's memory 924 MiB.
That is a tenth of the run that failed, so it neither shows the bug nor clears it. It did show [1932](bug-1932-documents-records-stay-after-a-purge.md).

An earlier try measured nothing: the attacker still spoke version 3 of the tip line, and filed no conversation. `siege` says so when that happens, and `half-hour` does not.

## The purge at full size

    go test ./lanternpost/desk -v -run TestOnePurgeClearsAFloodFromEveryDesk -flood 51000

It opens 150 real sessions on three desks, and copies them in the spool under other IDs. A third say only hello, a third add a message, and a third 16 empty documents too. It runs in real time, since in virtual time no desk can fall behind.
To open them all took 52 ms each, or 44 minutes.

One run, with all three desks in one process on three busy cores, and spools in memory:

| | the attack | this |
| --- | --- | --- |
| open sessions | 50,085 | 51,000, with 272,000 documents |
| the purge | three minutes | 141 s |
| still listed | 7,110 after ten seconds | none on any desk, as it returned |
| to stop a desk | killed | at most 2.2 s |
| memory | 3,488 MiB for one desk | 3,698 MiB for all three |

It lacks the attack's other tricks, and documents with parts in the archive. A purge now sets those conversations aside, so it starts no chore for their documents, and those chores were what fell behind.
What remains of the row is that replies waited, and people were turned away, on a starved machine. That is a stall, and it has moved there.
