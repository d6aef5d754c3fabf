# 3009: A wrong clock cut a desk from both archives

**Found by** the outside test of a cell's core.

**How it showed.** With its clock 20 minutes ahead, a desk stored no log and gave no receipt.

**Cause.** The bucket's client signs with the machine's clock, and stores allow 15 minutes.

**Fix.** After a refusal whose date is far from ours, requests are signed again by the store's time. That also serves the operator's commands, which have no authorities to ask.

**Test.** `TestABucketWorksThoughTheMachinesClockIsWrong`.

**Cost.** Thirty lines of Signature Version 4, since the client takes no clock.
