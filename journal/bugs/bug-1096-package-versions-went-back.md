# 1096: a later package often had an earlier version

**Found by** the outside test of ordinary inputs.

**How it showed.** 9 of 19 steps between commits were downgrades.

**Cause.** Versions differed only in the commit's hash.

**Fix.** Between releases a version has the last release's number and the count of commits.

**Test.** `TestALaterCommitsPackageHasALaterVersion`.

**Cost.** An unreleased commit's package is the same only from a full clone, or with `COUNT=` given. A release's does not depend on that.
