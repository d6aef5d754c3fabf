# A device is told, and does not guess

**The problem.** At 5bf3af76 a device [asked about its own entries](device.md), and guessed the rest. Eight open bugs had that one cause, and each earlier fix had left a narrower one.

| it guessed | from | bugs |
| --- | --- | --- |
| that no reply was waiting | two quiet round trips, or a welcome that an earlier run had asked for | K19, K23, 1606 |
| that no other device had sent the same | a history, even one that was withheld, or whose document was deleted | K24, 1602 |
| that no other device had done anything | the same | 1961 |
| that nothing was missing | a history that left declined documents out; any later document made up for a nameless one | K29, 1960 |
| where a late entry belonged | the next entry that it knew | 1661 |
| that a cut document was of no use | nothing: the newsroom called it damaged | K2 |

1960: a second device turned green when it sent an unrelated document after one that was deleted as it came. 1961: under a withheld history, a device showed no sign that another had fetched replies.

## The invariant

With any devices and cuts, nothing arrives twice unasked, no acknowledged byte is sent again, and devices that have caught up agree on states and order.
`TestDevicesAreToldAndAgree` has one person send the same few things from three devices, on both ends' real rules. It was written first. On the old rules, of 150 seeds:

| | seeds |
| --- | --- |
| something arrived twice unasked | 121 |
| two devices differed | 104 |
| a device had caught up without a reply | 90 |
| a device lacked something, and showed no sign | 46 |
| acknowledged bytes were sent again | 24 |

Eight bugs were then planted in the new rules, and each failed by seed 45: holding nothing that is hidden; taking a deleted document for another file; dropping a stream's bytes at a pause; keeping the log's order; no poll at a start;
answering a poll at once; not counting fetched replies as activity; and not telling the newsroom of a sending that was made up for.
It has no restores, which the older simulation has, and no archive: `TestADocumentGoesOnFromItsLastAcknowledgedByte` covers that.

## Decisions

They were argued, and not measured.

| question | chosen | the other ways, and why not |
| --- | --- | --- |
| How does a run know that it has the replies? | A poll, which the newsroom sends back once they are saved. A hello counts as one. | The newsroom names its last position: that tells a withheld history's length, and a script could leave before its acknowledgements had. |
| When does a device poll? | At each start, and at the end of a script. | After each outage too: 40,000 polls would come just as a cell recovers. |
| How is it told of other devices? | Three opaque tags, of the last sessions to file a message, save a reply and complete a document. | Counts, or numbers of sessions, which show a thief the past. "The newest entry is not one that you asked about", which does too. A name for each device, which a copied folder shares. |
| What is held? | What may be the same as something that another device has sent since. | All that waits, once another device has had the conversation: a glance from a phone would stop a day's upload. |
| What is a cut document? | Unfinished and paused, with all that was acknowledged. The device's own resending of cut documents is gone. | Damaged, and later verified: editors and their programs take a verdict for final. |
| And after a restore? | It starts again at zero, under the same name and keys. | Going on from the backup's offset. The parts may have been cancelled since, and the receipt is then false: `TestARestoredDocumentGetsNoReceiptForPartsThatAreGone`. |
| What is a declined document? | An entry like any other, with its name and no bytes. | A list beside the log, which has no order, and names that editors could not delete. |
| Whose order is shown? | The newsroom's, as of the last return. What waits goes last. | Mending the splices once more. |
| How does a device stop missing a nameless document? | Any device can cancel a failed one. A device that can tell that it was made up for does so itself. | Keeping a hash of what was deleted, which deleting promises not to. |

**The price.** Whoever has the codename learns, at each return after his first, whether the source has written or fetched since. That is the same notice that warns the source of him.
A script that erases at once now exits 3. Spam's declined documents take a record each.

## Wrong guesses

- At first any entry that was new to a device was a rival. A restore that undid a withholding then brought an old "yes", and a new one was held. Now only the newsroom's word on activity makes rivals.
- Checking the order of all of a device's own sealed entries raised a false alarm at seed 11: one that was held stood before its parent, which was waiting. Only filed entries are checked.
- Seeds 1 and 69 failed by faults of the judge. It took "cancelled too late" for a disagreement, and wanted a document that editors had deleted to resume.

## Tests that changed

Seven expected a device's own order, and now expect the newsroom's. `TestAnotherDevicesDeletedDocumentDoesNotPassForOneThatNeverArrived` now has the person confirm the document, which 1602 requires.
`TestEveryDeviceMissesADocumentThatWasDeletedAsItArrived` waits for the upload to go on, and not for a second one. `TestADocumentWhoseSessionEndsIsNotSavedTwice` no longer allows a second one.

## Found beside it

| bug | cause | fix | test |
| --- | --- | --- | --- |
| 1962: after *Stop trying*, nothing said that a withholding might still hold | The notice was shown once, and the page's script asked for the screen just before the form did. | The script leaves that to the form, and the conversation's line says so for as long as the choice is on its way. | `meant.test.js` |
| 1963: words that a reload had discarded were called mistyped | The page cannot tell the two apart. | The answer names both. | the same |
| K142: 4,000 runs filled a conversation | The newsroom kept every span of IDs in one record. | It forgets the oldest, and tells a return so. No device sends such a message again by itself, since another has written since. Paging the list was the other way: each message from a stranger could then cost megabytes of reading. | `TestAnyNumberOfRunsCanEachSendAMessage` |
