# Bug 146: a salvage brought back a session that a return had taken over from

**How it showed.** A return copies a session's records, and deletes them. A salvage can undo those deletions, and leave the line behind. In tests that did so:

- Documents' records with no head became a second conversation, which named the same parts as the first. Deleting either removes those.
- A frozen session outlived its conversation's deletion, with all its words, and the codename led to it.
- With the line behind, a return was told that its codename was unknown, or went on from the earlier session and lacked the later message.

**Cause.** The mend of [116](bug-116-salvage-loses-a-head.md) took any records with no head for a conversation, and nothing held sessions against each other.

**Fix.** A session that is over gets a head again only for one who has found it in a line. Once after each restore, a session that a later one has overtaken leaves the line, and is purged if it is frozen or has no head. That purge removes no parts. Until then nothing goes by a line.

**Test.** `TestWhatASalvageBringsBackOfAnEarlierSessionIsNoSecondConversation`, `TestAnEarlierSessionThatASalvageBringsBackDoesNotOutliveADeletion`, `TestAReturnGoesOnFromTheLatestSessionThoughASalvageHasLeftTheLineBehind`.

**Cost.** That of 116's check of the lines.

**Limits**, read and not run. Records with no head and no place stay in the spool, unseen. An earlier session that is back as live is hidden and not purged, since it cannot be told from a new conversation under the codename of one that is back. After a salvage with losses it is set apart: [143](bug-143-an-earlier-session-kept-its-id.md). If the line is behind and the earlier session is back without its head, which takes damage in two places, that session is still taken for the latest.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
