# 465: purged conversations were still listed after a half-hour's attack

It is open, and its marked test has not been run. [The sixth look](../sixth-look.md) says what is known.

The attack was begun again (d3680e4e), and stopped before its purge, for want of disk: see [321](bug-321-strangers-half-hour.md). It had 8 GB after 26 minutes, and was growing by 2 GB a minute. One of ten minutes passed 6 GB before its end.
A third (ccaa33d6) had the disk, but not the machine to itself, and failed before its purge. So the purge has still not been seen again.
Whoever runs it next should give it 20 GB, 16 GiB of memory, and a machine that does nothing else.

**Found by** the half-hour's attack on three desks.
