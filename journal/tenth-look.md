# A tenth look

Someone who wrote none of the product checked it from outside, after conversations had been given permanent names. [docs/promises.md](../docs/promises.md#verdicts) has the verdicts.

## The judges had assumed the old model

Both computed a conversation's ID from its secret. Now a source learns the ID from its welcome, as any client does, and the judge joins the two ends by it.

| option, for the check's editors, who must tell a regular from a flooder | |
| --- | --- |
| by the first message | They could then not greet a source that has yet to write, which 5002 aims at. |
| by `Newsroom.Find` | No editor has that. |
| the source leaves its ID in the folder of records | Built. A stranger now waits for its welcome before it writes, or it could not be told from a regular. |

Every verdict that changed:

| | verdict | why |
| --- | --- | --- |
| stricter | A void conversation is held to P23, P27, P43, P49, P51 and P57, which had all been waived. | It keeps its ID. One of an earlier release does not, and keeps the waivers that need the ID. |
| stricter | A document may not arrive twice because a history was withheld or had a gap. | Devices ask by ID. An earlier release's program is still excused. |
| stricter | A confirmed voiding must outlast any restore that leaves the archive. | It now waits for its memo. |
| new | A codename keeps its ID, no two share one, no entry is in another's conversation, and a deleted ID is never served (P91, P55). | In both judges, but for the last two. |
| new | Sources and editors are told of a restore that lost anything, and of no other (P92). Whatever has not arrived can be sent again (P25). | |
| new | P93 and P94, during long faults. | |
| looser | An ID that its source has left, for one that it began after a deletion or a restore, may give 404. | That is P91. The move itself is judged. |
| looser | A document that has no receipt when its source voids may be deleted. | Voiding cancels it. No verdict had covered a void conversation's entries before the end. |
| looser | The check passes over an empty conversation whose source was never welcomed, if there are strangers. | It passed over all of a passer-by's before. |
| the same | A first device has ended if it is told that the codename has no conversation (P42). | It used to begin one at once. |

A person who is told that there is no conversation now sends something, since a reconnection no longer begins one.

## The runs

The machine was shared, with a load of 60 to 400 on 32 cores.

See the verdicts.

## The second reading

Each fault test that was changed or deleted since 085e5acd was read against its earlier form, but for those of guessing, twins and copies, whose code is gone. Of those only the names were read, for a case that can still happen.

| test | as strict? | |
| --- | --- | --- |
| the two of a deleted conversation that a restore brings back in another cell | No: they had no successor, and the fault was back. | Mended, and both are back. |
| the newsroom's test of 213 | No: only the intake's was left. | It is back. The other three of recall from the archive tested only that mechanism. |
| `TestAMissingRecordCostsOnlyItself` | No: it expected less, and no word of the loss. | It asserts the word. |
| the attack `herd` | No: three sites replaced the default, which has none. | It runs both. |
| `TestACellThatIsLostForGoodIsRetiredByTheRoot` | No: nothing refuses a cell that is still on the roster. | Accepted. An offline root cannot see the roster, and a cell that runs is still asked (`TestRetiringACellInTheCharterLosesNothingAndFreesNoNumber`). While a wrongly retired cell is down, its codenames are called unknown. |
| `TestAnotherNodeCanSettleWhatCameOfASwapThatWasGivenUp` (279) | No: a read alone is no longer said to be final. | Accepted. No read can be, while a request is on its way. |
| `TestAReturnIsSentElsewhereOnlyAFewTimes` | No: three times, for once. | Accepted. It now counts them. |
| the fake store of `intake/records_test.go` | Yes. It also judges the timings that were marked as 710. | |
| the rest, of the device, the desk, health, pledges and the shelf | Yes. | |

**Keys with no list of cells.** Whoever follows 085e5acd's steps, and leaves the root in its safe, gets a line that never says "unknown". A mistyped codename, or a source whose conversation was deleted, waits with no word.
Only the operator is told, by a note in the status and from `finish-upgrade`. A refusal there was asked for, and declined, since it would lengthen the pause. The upgrade's steps now begin with the list.
