# A tenth look

Someone who wrote none of the product checked it from outside, after conversations had been given permanent names. [record/VERDICTS.md](../record/VERDICTS.md) has the verdicts.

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

| at | held | failed |
| --- | --- | --- |
| before the merge, 640dff4c | record 4102 `restore`, 4103 `cells`, 4201 `upgrade`, 4204 and 4401 `sites`, 4205 `cells-restore`, 4206 `twins`, 4302 `salvage`, 4305 `damage`, 4307 `cells-upgrade-restore`, 4308 `sick`, 4402 `lone-upgrade`, 4403 `lone-restore`; check 20060, 20088, 60001, 60002 | record 4101, 4202, 4203, 4303, 4304; check 20026, 20079 |
| 8f45129f | record 1 `lone-restore`, 4303 `cells-chores`, 4502 `lone`, 4503 `large`, 4504 `three`, 4505 `cells`, 4507 `spool`, 4508 `chores` | record 4203, 4501, 4506; check 29685 |
| b97d22b1 | record 4509 `sick`, 4510 `cells-upgrade`, 4511 `salvage`, 4512 `twins`; check 20079, 29631, 29654, 29661, 29670, 29681, 29685, 29687, 29695, 29701, 29708, 29711, 29716, 29720, 29723, 30077 | record 4203 |
| 92186081, the last code | record 4101 `three`, 5601 `cells`, 5602 `lone`, 5603 `full`, 5604 `damage`, 5605 `cells-restore`, 5606 `lone-restore`, 5607 `spool`, 5608 `twins`, 5610 `sites`, 5611 `salvage`, 5612 `cells-chores`, 5613 `sick`, 5614 `upgrade`; check 29760, 29763, 29797, 29802, 29818, 29825, 29830, 30084, 60004, 60006 | record 4202, 4203, 4506 |

Faults of the product:

| found by | what | since |
| --- | --- | --- |
| reading the deleted tests | After one cell's restore a codename had two conversations, and a voiding left it opening the deleted one. | Mended. |
| record 4506 `restore` | A backup had a beginning that was still claiming its codename, and so had no key. Its later voiding was confirmed, and the restore could not find the memo. | Mended: such a beginning is ended. The seed does not bring that moment back, and `TestABeginningThatARestoreBringsBackUnclaimedGetsNoCodename` does. |
| record 4203 `upgrade-restore` | A restore put back the backup's memo of editors, and let in two who had been shut out. | It had just been mended. The seed now keeps them out. |
| the same, at b97d22b1 and 92186081 | A conversation with no session has `restored` when it is read, and not in a list. | Open. |
| record 4506, at 92186081 | A restore lost an idle device's session, and another device then returned. The first still said "Connected" 100 s later, when the run ended. The desks were down twice meanwhile, and up for the last 37 s. | [Mended](knocking-after-a-restore.md). |
| record 4202 `cells-upgrade`, at 92186081 | A converted folder returned while the archive was down. Three documents that had their receipts stayed green, and no longer showed their hashes. The desk had all three. | Mended. An entry from before IDs cannot be asked about, and one that is unconfirmed now keeps its receipt. |
| check 20079 | After a gap, `Entry.Seq` began again at 0. | Mended. The seed holds. |
| record 4201, which held | A converted folder offered to send again before its return was answered, and five messages were filed twice. | Mended. |

Faults of the rigs, and of the machine:

- 4101 was the verdict on a voiding's documents, above. In 4202 the recorder's own screen for a light source was green beside a failed message.
- 4203 and 4303 each crashed the recorder once, on a source that had no ID yet.
- In 4304 `full` the crowd took every seat before three slow sources had begun. It now waits for them, and the seed holds.
- In 4501 `cells-restore` the recorder gave an invitation 4 s, and went on without that editor. It now waits, and the seed holds.
- Desks never saw the archive's folder unmounted, unless they started meanwhile, and then for good. So until now `lone` had not had that fault.
- Three runs were starved, with up to 400 threads ready on six cores. 20026 had too little in it, and 29685's editor never signed in. Both hold unchanged with more room. 4203 ran out of time, with searches that said that they were incomplete.
  Five more of the check's seeds were stopped then with no verdict, and are among those of b97d22b1.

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
| the marked tests of 860, 905 and 996 | No: two pass only with a new flag, and one demands the refusal. | Accepted as limits, and not as mends. |
| the fake store of `intake/records_test.go` | Yes. It also judges the timings that were marked as 710. | |
| the rest, of the device, the desk, health, pledges and the shelf | Yes. | |

**Keys with no list of cells.** Whoever follows 085e5acd's steps, and leaves the root in its safe, gets a line that never says "unknown". A mistyped codename, or a source whose conversation was deleted, waits with no word.
Only the operator is told, by a note in the status and from `finish-upgrade`. A refusal there was asked for, and declined, since it would lengthen the pause. A desk has since come to [refuse such keys](listed-cells.md#keys-that-have-no-list).
