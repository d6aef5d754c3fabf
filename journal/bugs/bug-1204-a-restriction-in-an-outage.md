# 1204: a restriction that is set while the archive is down never binds the source

**Found by** the second outside test of the clients.

**Cause and fix.** `setAudience` did not check that it had the whole history, and so signed an audience with no wrap for the source. It went with [the rule for who may read](../who-may-read.md), and cost nothing more.

**Test.** `TestARestrictionFromANewIndexInAnOutageBindsTheSource`, which `make known-bugs` runs.
