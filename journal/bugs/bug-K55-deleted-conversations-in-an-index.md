# K55: a deleted conversation stayed in an editor's index

**Found by** reading the manual.

**How it showed.** It stayed in the file's free space for a day. A deleted document's name stayed until some conversation was deleted too.

**Cause.** Scrubbing copied the whole file, and so was put off.

**Fix.** It is done [in place](bug-1122-scrubbing-needed-a-second-index.md), after each save that deletes a conversation or a document, and so also as the program stops.

A program that is off still has what it last held, and no fix is known for that. It could read its index only with a key from the desks, one for each conversation, which they erase. But a desk is not trusted, and whoever has the folder's passphrase has the teams' keys, and so all that any backup holds.

**Test.** `TestADeletedConversationLeavesTheFileAtOnce`.

**Cost.** As for 1122. A file system or a drive that writes elsewhere may keep the old blocks, as it did with a copy.
