# Permanent names

**The problem.** At 085e5acd a conversation was named by its codename and lived in a session's records, and entries had only numbers. So a return copied the conversation into a new session,
an ID could pass from one conversation to another, and after a salvage the desk had to guess which of several copies was which. Each mend added a case, and bugs 183, 216, 220, 649, 693, 694, 698, 772 and 792 to 794 stayed open.

**Now** a conversation has a random ID and one box of records, to which sessions attach. Entries have IDs, and a return asks about them. That is the spool's level 5, and version 3 of the tip line.
[device](device.md) has the source's end. The desk's rules are 3,700 lines with no clock, goroutine or I/O, and `newsroom` went from 9,650 lines to 5,200.

## Decisions

| question | chosen | the other way, and why not |
| --- | --- | --- |
| What names a conversation? | Random bytes from the desk, in the beginning session's cell and shard. | The first session's ID. Its source chooses that, and could use it again after a deletion. |
| How does a session attach? | In one of its own steps, which locks only that box. What stays the session's own has a table. | Stop the session and load it again under the box's name. A prototype did, locked the shard, and took 170 ms. |
| What leads from a codename to a box? | A pointer in a shared entry, which counts only while the head has that lookup key. | The catalogue: it lags, and caused 213. Records of the key's own shard: a converted conversation is in another. |
| What does the desk keep of entries' IDs? | Spans, since a source counts up. | A key for each. A source packs thousands of messages into one window, and each key costs memory on every node. |
| What is a second beginning told? | `elsewhere`, like a return. Nothing of it is filed, so its entries just go again. | A frame of its own, and a conversation apart for what it had sent. That is what made twins. |
| What about a source of version 2? | Its session fails at the hello, so nothing is acknowledged. | Speaking both. It would keep every guess that this change deletes. |
| Who may see a conversation whose head a salvage has lost? | Only `salvaged`. | Working the restriction out from what is left, which failed in two ways (649). |
| A restore brings back a deleted conversation, whose source has begun again in another cell. | The restored cell shows its lookup keys to the others, once. | A memo under the lookup key needs no call. But it would show the bucket's holder that a codename had been used, even after a voiding. |

The last was first left out, as no longer possible. A second reader showed that a new device, which does not know the old cell, still does it.

## Simulated salvages

`TestSimulatedSalvagesHideNoLossAndOpenNoRestriction` runs both ends' rules, and loses or takes back a quarter of a conversation's records. It first found two faults, both where the history is withheld.
A message whose page was lost was still called saved, and a document whose index was lost was called missing. Both lists are now made again from the log.
Seed 2955 found one that needs no salvage: a device that had the history, and then withheld it, was not told of a deletion.
Seed 2579 was the judge's fault: after a gap a device cannot know that another has sent a document again, and rightly shows the first sending as cut off.

The outside record (seed 4506) found that a backup taken while a beginning claimed its codename had no key for it, so a restore undid a later voiding. A restore now ends such a beginning.

It also found (seed 4203) that a row of a list lacked `restored`, if its conversation had no session. Such a conversation learns of a restore in its first step, and a list takes none.
Stepping them all after a restore would unpack and write up to a million, and stepping each row would make a list wait for commits and for other nodes. So the rule is now one function of the head and the era,
which a step and every other reader of a head both call (`ReadHead`).

A choice now binds a codename's earlier conversations too: see [decisions](decisions.md).

## What it costs

[`newsday`](../docs/performance.md#a-good-day-newsday) waits no longer, and takes a tenth more cores in its one quiet pair, with the rest of that release's changes. Nobody has profiled why. The spool has 355,000 keys where it had 255,000.
Its blocks a message went from 5.5 to 11 or more while reply packets rose by 3%: every beginning is now sent a welcome on its stream, and the lab counted the warm-up's 40,000 as spent on editors' messages.
It now counts from the warm-up's end. The welcomes of the sessions that churn brings still count.

## What is still so

- After a salvage that loses part of a conversation, a source whose history is withheld sees its folded messages as lost too.
- A program that calls `lanternpost.Open` with a used secret and no `Return`, while that secret's cell is down, gets a [second conversation](used-secrets.md). Package `source` cannot do that.
- A salvage that takes back a head, its spare and the copy of its restriction together, to the same earlier state, cannot be noticed.
- A message from before level 5 is told from another text under its `id` by a CRC-32 alone.
- A converted conversation's ID is its lookup key, so a voiding must change it.

## Tests that were replaced

Each assumed the old model. A second reader compared them, and found three weaker, which are mended.

| was | is |
| --- | --- |
| `heard_test.go`, `twins_test.go`, `version_test.go`, `rescue_test.go`, `remains_test.go`, `TestReturnsKeepAtMostTwoCopies`, `TestAClockThatWasAheadKeepsNoReturnOut`, `TestARowOfLevelThree…` | Nothing for copies, marks, clocks and level 3, which are gone. What they promised of a salvage (649, 698) is in `salvage_test.go`. |
| `line_test.go`, `settle_test.go`, `TestAHelloThatIsReadLate…` | `return_test.go`, `TestASessionThatYieldsFirstFilesWhatItAcknowledged` |
| those of blank twins, `TestTwoCellsWithOneCodename` | `TestAReturnToAnEmptyConversationWaitsForNoOtherCell`. **Less strict:** two beginnings in two cells are no longer parted. |
| `TestWhatASecondBeginningWroteIsKept`, `TestBeginningUnderATakenSecretChangesNothing` | `TestASecondBeginningIsSentToTheFirstAndFilesNothing`, `TestBeginningUnderATakenSecretReturnsToItsConversation` |
| the two of a beginning while a cell is lost (220) | `TestASourceWhoseCellIsLostBeginsInNoOther` |
| those of deleting what a restored cell listed (183) | `TestAnIDNeverNamesAnotherConversation` |
| `TestNoActReachesAnotherConversationUnderTheSameID`, `TestAMarkingThatWaitsAtARestoredCell…` | `…UnderTheSameCodename`, which wants a 404 for the 409; `TestMarkingWhatARestoreBroughtBack…` |
| `TestAConversationThatASalvageLosesWhollyShowsAsLost` | `TestEditorsAreToldOfASalvageThatLeavesNoTraceOfAConversation`. **Less strict:** one note for the salvage, and no row for each. |
| `TestWhoeverReturnsTwiceToAWithheldHistory…` | `TestAWithheldHistoryTellsAStrangerNoNumberAndNoDeletion` |
| `TestVoidingDoesNotWaitForTheArchive`, and 318's of an archive that is down | `TestAVoidingHoldsAtOnceAndIsConfirmedOnceNoRestoreCouldUndoIt` |
| `TestAHeavyStrangersReturnsRestAndThenFail`, `TestStandingsFollowTheConversation` | `TestAHeavyStrangersReturnsRest`, `TestAReturnDoesNotWaitForARestThatOutlastsIt`, `TestASourceIsAStrangerUntil…` |
| `TestOneStepFilesAWindowOfTinyMessagesCheaply` | The same, with the 8,000 messages that now fit a window, where 60,000 did. |
| `TestAMissingRecordCostsOnlyItself` | The same. A document whose record is lost is now a gap in the history. |

The port found one fault: a head from before a return showed no loss for what the later session had filed (`TestAHeadFromBeforeAReturnTakesNothingOfTheLaterSessionForItsOwn`).
