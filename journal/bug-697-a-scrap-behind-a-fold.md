# 697: after a salvage, a scrap of messages stays unlisted though it has the only copy of some

**Open.** This is what is left of [695](bug-695-other-ways-to-purge-an-only-copy.md), and a limit of [116](bug-116-salvage-loses-a-head.md).

**How it shows.** A salvage leaves of a session some full pages, and no head, spare or document. Some conversation that was returned to has folded the first of those positions. The pages stay in the spool, and no editor sees them.

**Cause.** Nothing in a page says whose it is, so it may be a mere copy of that conversation's.

**What was tried.** A scrap is now held against a conversation that has one of its parts, or its first page. To hold it against the first that may be its own would show nearly every harmless scrap, since most of those are strangers to it.
To tell them apart takes a read of the archive for each scrap and each conversation that was ever returned to. Neither was built.

**Test.** `TestAScrapIsShownThoughTheSessionThatCopiedItHasFoldedItsStart`, which is expected to fail.

**Found by** a tester of the fix for 650, by reading.
