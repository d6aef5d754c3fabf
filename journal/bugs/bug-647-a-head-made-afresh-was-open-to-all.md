# 647: since the fix for 646, a salvage could show a restricted conversation to every editor

**How it showed.** In tests. Neither was shown on the real programs, where the damage would have to be placed record by record.

- A salvage brought back a conversation's first session, which was restricted, and in no line. The later one was still open, and had lost its head, its spare and its list of editors. It was then open to all, if its ID sorted after the first's.
- A source voided a codename, began again under it that day, and returned twice. Once those times of day were forgotten, a salvage brought back the voided conversation's first session. It was held against the new conversation, and so was listed though it had nothing of its own.
  By reading, it lacked the voided one's restriction, and shared its parts, until the checks were done.

**Cause.** Both halves of [646](bug-646-a-first-copy-was-taken-for-a-later-one.md)'s fix went too far. A first session that is apart ties with a head that was made afresh, which may so own their parts, and then had no restriction from it.
And two conversations of one day look like one.

**Fix.** A first session's restriction holds for an owner that counts no returns either. A session whose head says that it is void is never passed over for the listed one.

**Tests.** `TestAHeadMadeAfreshIsHeldToTheRestrictionOfAFirstSessionThatIsSetApart` and `TestACopyOfAVoidedConversationIsNotHeldAgainstANewOneUnderItsCodename`. Both pass before the fix for 646, fail with it, and pass now, as 646's own do.

**Cost.** One more read of a head, in the checks after a salvage.

**Attacked** in tests only, together with 698 and 646, against the commit before all three. 847 shapes were run on both: two or three sessions, restrictions, voidings, lost heads, spares and places, with IDs as they fell.
None left parts shared or a voided codename in use. Four differed for the worse: two had lost their spare in one run only, one showed 649 once and not in 9 more runs, and one is below. Both commits had [648](bug-648-a-copy-stayed-frozen-in-line.md), which is mended, and [649](bug-649-a-salvage-can-forget-a-restriction.md), which is open.
One shape of 649 is likelier since 646. The second of three sessions shares no document with the last, whose head is made afresh. It used to get the last's restriction through the first in 3 runs of 15, by the order of the checks, and now did in none of 15.

**Found by** a tester of the fix for 646, by reading, and then in tests.
