# 1802: a page marked as read the messages that it left out

**Found by** the outside test of the clients. 34c37f7a has it too.

**How it showed.** With 131 unread messages, the page showed the last 100, and marked all as read. Its *Delete* then took the 31 that nobody had seen.

**Cause.** A page asked only whether anything unread came after it.

**First fix.** A page with fewer entries from its start on than the editor has unread marks none, and its version counts none. It links to where they begin.

**What that left.** A summary counted the unread, and did not say where the first is. So up to 100 that notes and replies had pushed off the page were still marked. The outside test of this fix showed that twice, with 30 tips and 110 notes.

**What was tried.** On paper: counting the source's own entries on the page. A mark up to a position leaves every later entry unread, notes too, so the next page would never have been enough.

**Fix.** Both. The head now keeps, for each editor, a position before which nothing is unread. A page marks only if it begins no later than that, or has as many of the source's entries as are unread.
An earlier head has no positions, and its count of what was read is a safe one.

**Tests.** `TestTheLatestPageNeitherMarksNorDeletesTheTipsThatItLeavesOut`. `TestATipThatNotesHavePushedOffThePageStaysUnread`, and the same story in `busy.test.js`.
`TestReadingLeavesUnreadJustWhatTheSourceHasSentSince` had leant on the bug: it marked by a page that left a tip out. It now marks by the inbox's row.

**Cost.** An editor who is new to a long conversation must page through it, or mark it as read in the inbox.
