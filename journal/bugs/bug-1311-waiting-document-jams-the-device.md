# Bug 1311: a waiting document jammed a device that had to ask for the team

**Found by** the test of the source's fixes.

**How it showed.** After a reconnection with no history, the program said "that is not a key to which anything can be sealed". Later runs hung, or would not unlock.

**Cause.** The device and its caller each had a list of reasons for an offer to wait. The fix of 1002 added one to the first list alone, and the caller took it for a bad key. That dropped every step, before the step could hold the document back.

**Fix.** There is one list, `Device.OffersWait`. A jammed folder goes on at its next step.

**Test.** `TestAWaitingDocumentOutlastsTheQuestionOfItsTeam`.

**Cost.** None.
