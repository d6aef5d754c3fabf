# 1100: SeaweedFS was refused as not the store

**Found by** the outside test of ordinary inputs.

**How it showed.** With no `region`, every use of the bucket failed.

**Cause.** It gives its region in a document whose root was not on our list.

**Fix.** That root is on the list.

**Test.** `TestABucketOnSeaweedFSNeedsNoRegion`.

**Cost.** None.
