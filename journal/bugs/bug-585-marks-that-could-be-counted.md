# 585: whoever had the codename could tell that a withheld history had replies

**How it showed.** With just the codename, a program returned twice and compared the marks in `heard`. With no replies none was in both. After two replies, three were.

**Cause.** The last fix for [216](bug-216-a-reply-twice-or-merged.md) gave each settled session a mark that never changed, among random ones that did.

**Fix.** That mark also hashes the ID of the session that is told. No release has had the earlier one, which a source takes for random.

**Test.** `TestWhoeverReturnsTwiceToAWithheldHistorySeesNoMarkTwice`, which failed without it. The real case then showed none in both.

**Cost.** None.

**Its limit,** by reading. While a reply waits, the marks of the sessions that it was sent to stay the same. Whoever has the codename is given that reply, and by not acknowledging it can count those.

**Attacked** by reading who sets the told session's ID, and by the first case again on the real programs. Nothing came of it.

**Found by** a tester of the fix for 216, by reading, and then on the real programs.
