# 3069: An ordinary wait was blamed on the newsroom's quota

**Found by** the outside test of the source's pages. A message waited behind its documents, or had waited through an outage.

**Cause.** Any message over a minute old was said to be rationed.

**Fix.** The minute counts only while the connection is good, and a message behind a document that is going stays "On its way".

**Test.** `TestASourceIsToldOfItsQuotasUntilItIsAnswered`.

**Cost.** None.
