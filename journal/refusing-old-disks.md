# A spool that is behind the relays' watermarks is refused

**Problem.** With every disk of a cell put back, a tip and a reply were gone, every check was green, and editors were told nothing (K6, K9). The cell knew: a [watermark](watermarks.md) named a commit that it lacked. All that it did was drop its reply blocks.

**The first guess** was to turn that error into an exit. It would have refused sound cells, since the same error stood for every doubt:

| a sound cell that it would refuse | what prevents that now |
| --- | --- |
| A relay hands back noise. | Only a mark that opens counts. |
| The cell was restored, and the relays have the last era's marks. | The era is part of a mark's nonce. |
| A relay replays a true mark of a tenure whose count was forgotten, as all but the latest 48 are. | A mark has a revision from before its tenure began. A missing count is proof only if it would be among the 48. |
| The node lags behind the others, which are serving. | It takes the marks first, and then waits for a majority's latest state. |
| The node crashed between a commit and its mark. | A mark only ever names a commit that is saved. |

It would also have let old disks through:

| old disks that it would pass | what prevents that now |
| --- | --- |
| The relays were asked only if the shelf had blocks, and no running node vouched for them. | Every start asks. That costs up to 3 s more if a listed relay is silent. |
| One relay called its record incomplete, which ended the wait for the others. | The wait goes on. |
| The relays were silent at the start. | The node serves, but compares every 2 s, and stops. |
| The unit restarts the node each second, until the relays have forgotten. | The refusal is written in the spool, where the other nodes see it too. |

**Options that lost, on paper.**

- *Compare revisions, and not counts.* That needs no care over forgotten counts. But an old disk overtakes the revision by idling, and another history passes.
- *Keep every count.* A crash loop would grow the spool without bound.
- *Serve only once a relay has answered.* An outage of the first layer would then shut editors out.
- *A file beside the spool for the refusal.* It would outlive the right disk being copied over the old one.
- *A command that accepts the loss in place.* It would have to begin an era, redo deletions, and tell both ends. A salvage and a restore already do.

A mark keeps its size, so relays are unchanged: its nonce has 16 random bytes, and not 24. Marks of 5bf3af76 do not open, so for three key lifetimes after the conversion a whole restart drops the blocks.

**A mistake on the way.** The first node to see the proof saved the refusal and exited, and so did the second. The third then waited for a majority for ever. It now reads the refusal from its own copy.

**On the real programs,** three desks and a lone one each refused, and one old disk of three still caught up. After the advised salvage and restore, the inbox and the conversation both said that they were restored. Seeds 60001 and 60002 of the check passed.

**What is left.**

- K6 and K9 stay, with their marked tests, for when no relay remembers or answers. Only the archive can be a lasting witness.
- A mark counts only writes to sessions. Disks that go back across nothing but a change of accounts pass.
- Two copies of one era that have both served each lack the other's writes, so both are refused. A copy serves only if it hears no relay that knows better as it starts. But if one then answers, the copy has up to 2 s to leave marks that refuse the live cell at its next link.
- So can a thief who has a node's identity and keys, until a revocation changes the key of the marks. The cell's disks are whole, so the salvage loses nothing.
- `wick cluster status` shows a refused node as giving no answer. The reason is in its log.

## The outside test

Someone who wrote none of this ran the real programs, each in a namespace of its own, on three cores of a busy machine. Each row is one run. A capture of every desk's SYNs showed none to or from a gateway, where the programs of 5bf3af76 made 48 in one run.

| run | result |
| --- | --- |
| Three desks under load, through 17 faults: kills of all, silent cuts, a pause, a lagging desk, an old disk, an empty one, and no authorities. Then two restores of one backup, and a salvage. | never refused, and nothing confirmed was lost before the first restore |
| The same for a lone desk, with 13 faults | the same |
| Two cells of level 6, converted with one desk behind, killed, and one restored. Then the other's disks were put back. | only that cell was refused, and only then |
| A desk of three replaced, a rehearsal, and a plain restore that served in the live cell's place for a while | the live cell was never refused |
| A tip was saved while one desk was down, and the other two were put back. | all three were refused |
| Old disks were started while the first layer was silently cut off, with one source online. Nobody wrote. They were refused once the cut healed, and the later disks were put back, as the message advises. | **the later disks were refused too: bug 2002** |
| The same, with no source online | the later disks served |
| `all-disks-go-back` | fails openly: each desk exits with its reason, and no block opens twice |

No lying relay was run. `TestNoMarkRefusesASoundSpoolAndEveryLaterOneRefusesACopy` has the replays. All cells share the marks' key, so only their different eras keep one's mark from refusing another.

**2002** is the third point above, and needs no editor: taking up a session is a write, and its mark leaves before the relay's record has been compared. `TestTheLaterDiskServesAfterAnOldOneWasRefusedLate` shows it.
A link that carried nothing until its record had been compared would end this case.

**The changed tests** were tried with planted bugs. With every shelf kept, `TestACellWhoseDisksAreAllPutBackSpendsNoBlockTwice` now passes, since restarting the first layer kills the blocks anyway.
`TestARelayThatAnswersLateStopsEveryNodeOfACellThatHasGoneBack` catches that, by a block spent twice. A shelf that is kept in spite of marks that prove nothing was caught by none of these tests, so `TestADiskFromBeforeARestoreKeepsNoBlock` is new.
That test also shows that a disk from before a restore is not refused by the later era's marks. Only a newsroom's `take-over` stops it.
