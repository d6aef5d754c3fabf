# 3424: a purge was answered as done for deletions that no archive had

Found by the outside test of what a sender is told. With the archives down a purge got a 200, and a restore then brought its conversations back.

**Cause.** Each deletion waited for the archives by itself, and dropped the failure.

**Fix.** A purge ends at the barrier of every cell, even if it took nothing, since it may be a repeat. If that fails it gets a 202 with its counts.

**Test.** `TestAPurgeIsNotConfirmedUntilTheArchiveHasIt`.

**Cost.** While an archive is down, `lanternpost-desk purge` does its work, waits up to 10 s more, and exits with an error that says so.
