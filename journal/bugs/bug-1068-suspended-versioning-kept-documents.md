# 1068: with versioning suspended, deleted documents stayed

**Found by** the outside test of ordinary inputs.

**How it showed.** After the advice of `check`, a document from before was deleted, stayed in the bucket, and all was green.

**Cause.** Such a bucket removes only the version `null`.

**Fix.** Where a deletion leaves that marker, the desk lists the name's versions and deletes each. If its key may not, `check` and `/healthz` fail.

**Test.** `TestADeletedPartLeavesABucketWhoseVersioningIsSuspendedOrTheCheckFails`.

**Cost.** One more listing for each deletion on such a bucket. Versions that were hidden before this stay until the operator removes them.
