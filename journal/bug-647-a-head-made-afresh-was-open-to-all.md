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

**Found by** a tester of the fix for 646, by reading, and then in tests.
