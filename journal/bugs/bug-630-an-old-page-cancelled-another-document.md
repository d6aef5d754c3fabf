# 630: a page from before a reconnection cancelled another document

**How it showed.** Two documents were under way when the editors deleted the conversation. The source reconnected, and pressed the first one's *Cancel* on a page that was drawn before.
The second was cancelled, and the first went on. After a plain reconnection the source was told that the document was no longer on its way, though it was.

**Cause.** The button named a position, and a reconnection moves documents.

**Fix.** It also carries a mark, made from the document's name and its bytes before sealing, and the cancellation looks for that. This replaces the list of old positions that [775](bug-775-a-cancellation-during-a-reconnection.md) kept.
Both cases then cancelled the right one on the real programs, and so did one with sealed documents.

**Test.** `TestAPageFromBeforeAReconnectionCancelsTheDocumentThatItShowed`, which fails without the fix.

**Cost.** A cancellation reads the history. By reading: if the same file is on its way twice under one name, an old page may stop either sending.

**Attacked** on the real programs, with keys from two reconnections before, cut and empty keys, a second press, one name for two files, and a file cancelled and sent again. Each stopped the right document, or none.
The cost above is real: of two sendings of one file, an old page stopped the other. Sealing gave both one name, though the files had two. One sending of those bytes went on, as the source meant.

**Found by** a tester of clients and connectors, by reading, and shown on the real programs by a tester of the fix for 775.
