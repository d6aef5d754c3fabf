# 465: purged conversations were still listed after a half-hour's attack

It is open, and its marked test has not been run. [The sixth look](../sixth-look.md) says what is known.

The attack was begun again (d3680e4e), and stopped before its purge, for want of disk: see [321](bug-321-strangers-half-hour.md). It had 8 GB after 26 minutes, and was growing by 2 GB a minute. One of ten minutes passed 6 GB before its end.
A third (ccaa33d6) had the disk, but not the machine to itself, and failed before its purge. So the purge has still not been seen again.
Whoever runs it next should give it 20 GB, 16 GiB of memory, and a machine that does nothing else.

**Found by** the half-hour's attack on three desks.

**A small form reached the purge** (c1076f28), which now [sets aside](../setting-aside.md). It had every trick, three real desks and a bucket, on three cores in all. The constants of `trialFor` were changed by hand: five minutes, 12 Mbit/s, 60 sessions at once and 50 honest sources.
The purge took 16 s over 5,663 sessions, of which 3,087 were conversations with messages. None was listed afterwards, every desk stopped, and newcomers got in. Replies' p99 was 1.3 s, and a desk's memory 924 MiB.
That is a tenth of the run that failed, so it neither shows the bug nor clears it. It did show [1932](bug-1932-documents-records-stay-after-a-purge.md).

An earlier try measured nothing: the attacker still spoke version 3 of the tip line, and filed no conversation. `siege` says so when that happens, and `half-hour` does not.
