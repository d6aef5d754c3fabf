# 416: a document could lock its source out

**How it showed.** 20 MB under a quota of 30 was taken, and then the folder could neither save nor open. A name of 106 bytes of Windows-1251 ended the session, and every reconnection.

**The causes.** Up to 12 MiB of a document is in the session's log too, which grows to twice that and is rewritten beside itself. And a name that is not UTF-8 grew past its limit when it was saved.

**The fix.** Unless the pacing is fast, only 2 MiB is written ahead. A document is taken, and fast pacing turned on, only if a file of the room that the log will need can be written too.
A session that cannot save still shows its history. A document in a session that is over can be cancelled, since a reconnection needs room for a second copy.
A name is made valid before it is measured, and one that an earlier release let through is cut when it goes again.

**The tests.** `TestASlowUploadKeepsLittleInTheSessionsLog` and `TestANameThatIsNotUTF8EndsNoConversation`, which fail without the fix, and "with little room" in `link.test.js`.

**The cost.** Taking a document writes up to 7 MB more for each of the four largest that wait, or 39 with fast pacing, and removes it again. What the smaller window does to an upload's speed was not measured: it is 25 s of the default rate.

**What is left.** A disk that something else fills afterwards still stops the conversation until there is room.
