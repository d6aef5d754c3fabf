# 045: the plant `5-no-probe` was no longer caught

**How it showed.** `check plants 5-no-probe` found nothing broken, both before and after the intake had loops.

**Cause.** The plant stops a quiet source's probes. But the intake's reserve, which came with [405](bug-405-large-stock-and-dry-intake.md), gets a reply through the seed's outages of 15 and 73 s with no probe.

**Fix.** The plant takes the reserve out too. The seed, the trial and the judge are as they were.

**Test.** It was then caught 18 times in one run. With the probes left in, and only the loops and the reserve out, nothing was broken. So it is still the probes that it shows.

**Cost.** None to the system.

**Attacked** by reading only. A second reader holds that the plant asks as much of the check as it did, since its seed and the promise to be broken are the same. It no longer shows that a loss of the probes alone would be caught. Its edits still fit after 982 and 983, which change nothing where no loop is sent.

**Found by** a tester of the fix for 405, by running the plant.
