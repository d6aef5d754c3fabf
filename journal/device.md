# A source's device asks, and does not infer

**The problem.** At 085e5acd each session had a folder of its own, and entries had only numbers. A reconnection opened a second folder, compared the two histories by number, words,
hash and time, copied the documents across, and kept the differences in the settings. That took 929 lines (`handover`, `reconnect`, `repeats`, `try`), and bugs 216, 693, 792, 793 and 794 were still open in it.

**Now** there is one folder, and one log in which an entry never moves. A return lists the IDs that the device has, and the newsroom answers. The rules are in `lanternpost/internal/device`, with no clock, goroutine or I/O.

## Decisions

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How is a session replaced? | `wick.Config.Replace` drops its state in the folder, and `Dial` returns at once. | Waiting for the service, as a first `Dial` does. The conversation could then be neither shown nor cancelled while the newsroom is down. The price: a reconnection that the person stops waiting for goes on. |
| Where do IDs come from? | A random start at each `Open`, counted up. | A counter in the folder. An old copy of it would give a second message an ID that is filed, and the newsroom would drop that and call it saved. The price: 4,000 runs that each send a message fill a conversation, which gives `ErrFull`. |
| What does a reconnection do if there is no conversation? | It says so. The next thing that is sent in that run begins one, unless the newsroom has said that the codename is void. | Beginning at once, which brought a void codename back to life. Or a question, which breaks the scripts that give `/reconnect` and then a message. |
| How is "only a fresh codename chooses a cell" held? | `Entrance.Draw` sets a field that nothing else can, and which remembers the cell of a hello that may have left. Any other codename returns first. | A second type in `lanternpost.Config`. Programs that make their own secrets would need a way round it, so at that level it stays the caller's word. |
| What if a voiding outlasts its session? | The messages that were saved or on their way when it was asked for go again first, if they are missing. At first they waited for the person, and the voiding erased them. Then a lost one went after a later one that was still waiting, which seed 1641 of the sealed simulation found. | Dropping the voiding, and asking again. The codename would then work on, for someone who believes it void. |
| How is a folder converted? | In place, by one atomic commit, between two writes of the settings. | Beside the original, with a rename. That needs room for a second copy of each document, and is no safer. |
| How does a covering message follow its documents? | It waits until each offer is acknowledged. A later message ends the wait. | Holding every message so: with five large documents the chat would stop for hours. |
| When is a cancellation over? | When the newsroom has answered `Cancel`, which follows the stream's reset. | At the reset's acknowledgement, a round trip sooner. But the reset drops a receipt that is on its way, so the source could never learn that it was too late. |

## Does the choice of shard and cell tell anybody anything?

No one but the service, and that only a round trip before the hello tells it more.

- A session's ID travels inside the last layer of the packet, and inside a reply's encryption. Any node of a cell takes any shard's packets, so no relay or gateway sees a shard.
- The service sees that two openings share a shard (1 in 60) and an order of cells, even if it refuses them. Both come from the secret, which is salted with its address, so two services can compare nothing.
- The last layer sees each packet's cell, as before. The order is uniform (`TestASecretOrderOfCellsIsEvenAndOutlastsChanges`). A return now usually goes straight to the cell in which it used to end up.
- Drawing again takes a number of hashes that does not depend on the shard, and leaves the handshake's secret 250 bits.
- A history gives back the hash of a sealed document's original, under a pad that differs for each entry. So the newsroom cannot tell that two are one file, except that a resend refers to what it replaces.

## Telling an old program that it is too old

A frame that it does not know was the plan, and cannot work. An old program shows that only once a conversation is open, and to keep its session open is to acknowledge tips that nobody files.
So the session's hello now ends in an *edition*, and the newsroom answers one that has none as if its protocol were retired. Retiring the protocol itself would have stopped every other service's old programs too.
The price is that any service can tell this release's sources from earlier ones.

The other way round, an earlier desk just fails the session. The source was told that its codename may have been used elsewhere, and is now told that the newsroom did not take it.
It does not try again by itself: an abort carries no reason, and a busy newsroom's looks the same. So sources' programs are published after the upgrade.

## The simulation

`TestSimulatedSourcesAreToldTheTruth` runs both ends' real rules over streams whose bytes, acknowledgements and resets are late, with lost devices, late hellos, deletions, restores, withheld histories and voidings.
It has one cell, no archive and no salvage. The joins to Wick are its own, and not the packages'.

- Seed 234 found a fault. A device that had been told of a deletion went on calling a reply lost, after a restore had brought it back under a withheld history. An absence that cannot be asked again now lasts only until a restore.
- Seeds 74, 1284 and 2238 found faults of the judge. It looked before a step had filed what was acknowledged; it let an abandoned device acknowledge without filing; and it wanted a withheld history to show another device's second sending.

`check` seed 20079 found another. With no counts in a gap, a source's next message had another number than at the newsroom. The welcome now has the counts, and the simulation compares the numbers.

## What a return costs

One run of each, in turn, on four cores of a busy machine, with the test rig's network at no loss and the usual pacing. Half the entries are replies, and each has about 104 bytes.

| entries | return on a new device, 085e5acd | now | reconnection, 085e5acd | now | unlocking without the stretch, 085e5acd | now |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 0.84 s | 0.55 s | 0.63 s | 0.47 s | 3 ms | 3 ms |
| 1,000 | 2.1 s | 2.2 s | 2.0 s | 2.3 s | 7 ms | 14 ms |
| 10,000 | 25 s | 28 s | 24 s | 28 s | 30 ms | 96 ms |

A long return takes as long as its bytes do, and each entry now has 19 more. **Not done:** a reconnection is still sent the whole history, nearly all of which it has. If its hello named the last entry that it had in this era,
the newsroom could begin after that. The device would then have to take such a history as whole, although it lists little.

`BenchmarkReturn` gives 2.1 and 29 s for 1,000 and 10,000 messages, in one run on two busy cores. The whole rig used a quarter of a core meanwhile. The bytes came as one piece of 237 kB every 5.5 s, which is 12 symbols a second.
So the limit is reply blocks. The 1.25 MB need 340. A source in conversation has two slots a second, for 32 blocks, which makes a floor of 11 s. On a network with the default hold, a stock of 64 in each round trip makes it 16 s.
Going below either takes a faster source, which a watcher would see, or a larger stock. Why the rig stays well above 11 s was not found.

Nothing is shown until the welcome, so the newest replies come last. Sending them first was not built: the device would have to order a history that arrives backwards, to save seconds only beyond some 2,000 entries.

## What is still a guess

Only entries from before IDs. Their IDs come from kind, number and content, and nothing that is converted goes again by itself.

- A document that editors had deleted has no hash at the newsroom, so it is matched by its number. Bug 693 can therefore still happen to a folder that had it coming before the upgrade.
- With no history, numbers began again in each session. A reply that had arrived, and whose acknowledgement had not, can show twice, once.

Conversion is tested on the real folders of four commits. `earlier.test.js` has the page convert what 085e5acd's page left in Chromium's storage.

## Tests that were replaced

Each assumed the old model. Those of the guessing itself went with it.

| was | is |
| --- | --- |
| `TestAWithheldReturnShowsNoReplyTwice`, `…HoweverManyReturnsHadIt`, `…AcrossARestore`, `…WhateverTheClocks`, the two `…NotTakenForAnotherOfItsDay`, `TestTwoRepliesOfOneDayStayTwo…` (216) | `TestRepliesAreToldApartByTheirIDsAlone`, and the simulation. The stories with a real newsroom stay. |
| `TestOnlyWhatNeverArrivedIsOfferedAgain`, `TestAMessageInAGap…`, `TestOnlyALaterSendingStandsFor…`, `TestSealedDocumentsThatCameBack…`, `TestACopyThatWasCancelled…`, `TestCancellingADocumentThatNeverArrived…`, `TestAnEarlierSendingThatIsCancelled…` | `lanternpost/internal/device/story_test.go` |
| the four of cancelling during a hand-over, or from an old page; the three of what a given-up reconnection had sent | `TestADocumentThatIsCancelledAroundAReconnectionDoesNotGo`, `TestCancellingADocumentThatHasLeft…`, `TestCancellingADocumentDeletesWhatAnEarlierSessionSentOfIt`. A given-up reconnection is now just a session. |
| `TestAVoidingElsewhereIsNotCalledALoss` | `TestReconnectingBeginsNothingUnderACodenameThatWasVoidedElsewhere` |
| `TestVoidingShowsAReplyThatCameAfterTheLastYes` (694) | It is shown, or else editors are told that it was not. |
| `TestASecondCopyLeavesAReconnectionAlone`, and one case of `TestAProgramNeverActsOnSettings…` | The second copy takes the folder over, and loses nothing; the first can save no more. |
| `TestABeginningIsTriedAgainInTheCellOfItsFirstTry` | The same name. Its first cell is now down, and the other must hear nothing. |
| `TestAReturnIsSentElsewhereOnlyOnce` | **Less strict:** three times, since a converted conversation is not in its codename's shard. |
| `TestATheft` | The thief's restore now writes its notice to a source that is connected, so that session ends, as the manual says of any that a thief wrote in. That source reconnects. A second, which was away, is held to the same session. In 15 runs under load it failed once, waiting for the thief's last reply to be sent, and perhaps a second time, whose log was not kept. The guess, not proved, is that he had spent his blocks on a notice that was never acknowledged, so the test now waits for that before the revocation. It has passed 9 of 9 since. |
| `TestSeveralFilesAndWhatCanBeTakenBackInSpanish` | With the newsroom down it expects "stopped here", and "cancelled" only afterwards. |
| `TestVoidingWaitsForTheWithdrawals…` | `TestVoidingWaitsForTheAnswersToItsCancellations` |

Others kept their names, and now expect the new rules. A message that was on its way goes by itself (`TestAMessageFromBeforeAChoice…`, `TestAMessageThatIsTypedAgain…`). After a deletion a document waits for the person
(`TestReconnectKeepsWhatTheNewsroomHasLost`, `TestADocumentThatWasCutOff…`). Entries keep their places, and a sending that was cut off is not listed beside the one that replaced it.
