# 910: a purge waited for an hour if its cell lost its majority midway

This was the rest of [921](bug-921-a-purge-waited-for-a-majority-in-silence.md).

**How it showed.** In a test, a cell had lost its majority when its part of a purge began. That was still waiting after two minutes.

**Cause.** A purge may take an hour, and none of its steps had a limit of its own.

**Fix.** Each cell gives its part up once it has had no majority for 20 s. The purge then names that cell, and can be run again.

**Test.** `TestAPurgeEndsIfItsCellLosesItsMajority`, which fails without it.

**Cost.** A read every two seconds. A purge must be run again after an outage of over 20 s, which it used to wait out.

**Found by** a tester of the fix for 965, by reading.

**Attacked** on the real programs, with two cells of three desks (one run). With two desks of the other cell paused, a purge failed after 22 s, and named it. One that met an outage of 8 s waited that out, and deleted the rest.
A majority that is lost in the middle of a batch was not tried.
