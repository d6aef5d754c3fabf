# 650: after a salvage, a frozen session was purged though it had the only copy

**How it showed.** A salvage undid both halves of a return: the records that the later session had copied, and their deletion from the earlier. The later one's head was sound.
The checks then purged the earlier, and with it the only key to a document, or the only copy of the messages. So they did with a new conversation's frozen session, if a deleted one of the same day was back with more returns.

**Cause.** `dismiss` and `thawOrPurge` went by heads alone, and took a later head for proof of a whole copy. The copies lie beside the deletions on the disk, so one bad place can take both.

**Fix.** After a salvage with losses, a frozen session is purged only if the listed one has each of its documents, and has or has folded each of its entries (`rescue`).
Otherwise it goes live again under its own ID. It is then set apart like any earlier copy ([143](bug-143-an-earlier-session-kept-its-id.md)), and held to the later one's restriction.

**Tests.** `TestAFrozenSessionOutlivesASuccessorThatHasLostWhatItCopied` and `TestAFrozenSessionIsNotPurgedForAnotherConversationsReturns`. Both fail without it.

**Cost.** Two conversations, each with a note. A frozen session of a deleted conversation that is back can now be shown apart, as a live one was already.

**Limits.** It was still purged in several cases, which are [695](bug-695-other-ways-to-purge-an-only-copy.md).

**Attacked** on the real programs, with chosen records blanked. The earlier build lost the document, this kept it, and with nothing lost there was no second conversation. Five other shapes of the damage still lost it (695).

**Found by** two testers of the fixes for salvage, by reading.
