# 416: a document could lock its source out

**How it showed.** 20 MB under a quota of 30 was taken, and then the folder could neither save nor open. A name of 106 bytes of Windows-1251 ended the session, and every reconnection.

**The causes.** Up to 12 MiB of a document is in the session's log too, which grows to twice that and is rewritten beside itself. And a name that is not UTF-8 grew past its limit when it was saved.

**The fix.** Unless the pacing is fast, only 1 MiB is written ahead. A document is taken, and fast pacing turned on, only if a file of the room that the log will need can be written too.
A folder that then cannot open offers to drop its documents, which needs no room. A session that cannot save still shows its history. A document in a session that is over can be cancelled, since a reconnection needs room for a second copy.
A name is made valid before it is measured, and one that an earlier release let through is cut when it goes again.

**The tests.** `TestASlowUploadKeepsLittleInTheSessionsLog` and `TestANameThatIsNotUTF8EndsNoConversation`, which fail without the fix, `TestAFolderWithNoRoomToOpenCanDropItsDocuments`, and "with little room" in `link.test.js`.

**The cost.** Taking a document writes up to 7 MB more for each of the four largest that wait (76 with fast pacing, and 17 more in a browser), and removes it again.
With the smaller window Chromium still sent 81 kB a second, in one run with 10% loss at each hop.

**What was tried.** Room for the log alone, 7 MB, did not mend the first case. Chromium gives back the room of a log's earlier forms only now and then: while 20 MB was being sent its storage went from 21 to 33 MB, and back.
The way out was played there once, with the quota cut in mid-upload.

**Found by** the outside review of 2100203, where it looked at the source's side.
