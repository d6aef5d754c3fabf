# 975: a batch of 16 long replies was refused

**How it showed.** It got a 400, which said that the body was not the JSON that the documents describe.

**Cause.** Every request had the limit that fits one message.

**Fix.** A batch has its own, 4 MiB, which fits 16 of the longest with every byte escaped.

**Test.** `TestABatchOfTheLongestRepliesIsTakenByAnotherCell`, which fails without the fix.

**Cost.** An editor who is signed in can have a desk hold eight times as much for such a request.

**Found by** a tester of clients and connectors, on the real programs.

**Attacked** on the real programs: 16 replies of 39,000 bytes, nearly all escaped, went twice through an upgraded desk to a cell of the earlier release. All 32 reached the source.
