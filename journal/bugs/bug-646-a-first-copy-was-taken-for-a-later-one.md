# 646: of three sessions that a salvage left, the first could shut editors out of the others

**How it showed.** In a test, a salvage brought back two earlier sessions, and the last had lost a document. An editor who had been let in after the first was shut out of the second, which had the only copy.
If the last had yet to tidy, he was shut out of the conversation itself. The first was then also listed, until the checks were done, with parts that were the last one's, so by reading its deletion would have destroyed those.
It was not shown on the real programs, where the damage would have to undo two returns' deletions.

**Cause.** Since the second fix for [698](bug-698-a-rescued-copy-kept-a-voided-codename.md) a rescued copy is set apart at once, and such a copy looks like two other things.
A first session looks like one whose head was made afresh, which may be the latest, and whose restriction therefore holds for all. A second looks like one that has voided the codename, against which earlier ones are held.

**Fix.** A head that has a mark was not made afresh, and so restricts no other. And a copy is held against the session that is listed under its codename, if that is a later one of the same conversation.

**Tests.** `TestTheFirstOfThreeSessionsHoldsNoLaterOneToItsRestriction` and `TestTheFirstOfThreeSessionsIsNeverListedWithTheLastOnesParts`, which fail without the fix. The former passes without that for 698.

**Cost.** None. A conversation that began before the spool's level 4 has no mark, so its first session's restriction can still pass to its second. That admits nobody who should not be.

**Attacked** by reading and in tests. Its tests fail without it. Each half had caused a bug, and one of those let editors in: [647](bug-647-a-head-made-afresh-was-open-to-all.md), which is mended.
Its change to `returnedFrom` waits for one more entry than the session had, where it waited for six, and is as strict.

**Found by** a tester of the fix for 698, by reading, and then in a test.

**Second reading** of `returnedFrom`. It is as strict. Every earlier caller has waited for five entries first, so it still waits for six, and for a settled head. That was so in each of the 21 calls that were counted.
