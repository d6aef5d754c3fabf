# Eight more arguments for limits, and the mend of 2108

A model that wrote none of them tried to refute each argument, by reading the code at 46fd63d4. Only 2981 was run, and no design below was built.
**One row left the list: 1841. Two joined it: 2981 and 2982.**

## The arguments

They are in [what a restore cannot know](what-a-restore-cannot-know.md), [copies that show](copies-that-show.md) and [the first minute](first-minute.md).

| row | verdict | why, and what would do better |
| --- | --- | --- |
| 1841 | **Stands,** by limit 2 | With every disk and archive lost, the two stories have the same bytes. A device's secret fails when the source chose on another. Devices and editors can show a choice, but never its absence. A button that sends the reply again is still an editor's act. The reply stays in the conversation, and at the return a note counts such replies and says to write them again. Another warns that this may not be the source. |
| 2982, new | The argument does not reach it | The code withholds after *every* stale restore, and in two kinds a witness is left. With `--go-back` the log is whole, and has every choice. And a source's choice waits while an archive is down, so if the archives were only down, none was confirmed after the log's end. Read the choices from the log in the first case. In the second, let the operator say "down, and not put back", as `--died` is believed today. Accounts must still be suspended, and an editor's unarchived deletion still returns. |
| 1401 | Refuted | Limit 1 needs a key that is gone, and this one is in the safe. The converter already names each such conversation, so the upgrade could take the safe's hand-over as one of its steps. And the argument is about the new reader, while the row is also about the old. The device now knows that it missed a change, so it could ask its source who is to read before it seals, as it does after `ErrChooseTeam`. It only warns. |
| K17 | Refuted | That lost keys open nothing is limit 1 already, so the row now has only the rest: the default. The last challenge asked that one recipient be refused unless the masthead says so, and that the root's spare be read back. What came is a warning, and a `cp` in the guide. `wick keygen --service` could take the spare's path, and each renewal could read it. That an earlier guide wrote one recipient is a reason for a clear refusal, and no limit. |
| K36 | Refuted | No fault takes the link away: Wick destroys it, for the source's sake. Give a fresh ID at the conversion, and answer the old one too until a voiding. Whatever has looked since then holds an ID that never changes, and editors' programs can keep the pair for their scripts. Only a link to a desk that nobody has renewed must die, which is less than the row. The price is that unkeyed entries are signed for the old ID. That may make today's the better choice, but not the only one. The 404 does say why. |
| 2540 | Refuted | The argument proves a trade: two of three start after a power cut, or two snapshots lose nothing, or each write waits for a witness. The fault model's first rule settles that trade the other way, by waiting. Both safe designs have been built: 5bf3af76 waited for the third desk, and a lone desk waits for its archives. Keeping today's is the owner's call, since it loses confirmed writes. |
| 2541 | Refuted | It shows that two of five places cannot go on alone, but the default has eight. Most authorities already renew the lease, and answer a restore. Let them keep notes and claims too, under a key of the cell's. A cell then waits only if they are gone as well, when chat waits anyway. They would learn when a desk is left out, which its heartbeats mostly show now. The row's second sentence was 2503, which its author calls no limit. |
| K6 | Refuted | The story with no witness is sound, but the default chose to have none. Refuse to start with no archive unless the file says so, as a newsroom must for its second. Or have the authorities keep a count that each cell raises on a fixed beat: their heartbeats go twice a second already, and would show any snapshot that is older than a beat or two. The warning at each start is no mend. |
| K144 | No limit | None of the seven was named, and none applies. The files could go into the encrypted folder, as unsent messages do, if the source asks for that. Through *Lock* they could stay in memory, under the folder's key. To write nothing before the source agrees is a sound choice for safety, and the review's screen says what a reload costs. |

## 2108 was mended in part: 2981

The mend does what it says, and its two tests pass. A cell that runs, and that only the archives and the restoring machine cannot reach, is no longer replaced. The count is right too: the authorities that must answer overlap every majority that could give a lease.

**But a cell can still confirm writes that a restore loses.** The restore asks once, and the authorities remember nothing of it.

1. A lone desk stops, and is restored elsewhere. All three authorities say that they do not hear it, and the claim is written.
2. The old desk starts again, with its archive out of reach. The new one is not yet up.
3. The authorities vouch for the old desk, which confirms a write. The restored spool lacks it.

`TestANodeThatReturnsAfterItsRecoveryConfirmsNothing` shows that, in virtual time, with real authorities.

That remainder [had stood](last-rows.md#the-arguments-for-limits) by limits 3 and 4, and was a sentence of the fault model. It is now a row. Limit 4 has one side wait, and here the losing side confirms, on the word of the very authorities that the restore has just asked.

**The design.** The restore leaves its claim, signed by the root, with enough authorities to overlap every majority. They keep it on disk, and name it in their heartbeats, and a desk counts no authority that names a later claim.
Then only `--force` is left. It changes the directory's frames, so it was not built here. `restore` does say to keep the old desks off.

By reading, the same design ends two smaller gaps:

- An authority that refuses the connection counts as one that gives no lease, though it may be restarting, or behind a firewall that rejects. It should count as silent.
- An authority forgets a desk after 2 s (`PauseAfter`), but a desk counts an authority for 6 (`readingLasts`). So a cell that has just been cut off can confirm for 4 s after it is called silent.

## The list itself

No row was found that a commit since 290a5ddf had ended and that was still listed. That is from those commits' titles and journal entries, and no row was run again.

| merged | into | the one bug |
| --- | --- | --- |
| K136 | 1990 | a disk that the lab's sources share |
| 216 | K82 | a block that is used again after disks go back |
| K67 | K66 | an old backup undoes a source's choice |
| 2180, 2721 | 403 | dead relays stay in use with no majority |
| K111 | K90 | nothing tells a quiet source that its blocks are gone |
| half of 2541 | 2503 | a restart with one node down and no archive |

The first five rows name the numbers that they took in.
