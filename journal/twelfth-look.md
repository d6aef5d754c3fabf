# A twelfth look

Someone who wrote none of the product attacked sealing on paper and as built, wrote its outside checks, and ran the record and the check on the daybook and the other new code.
[record/VERDICTS.md](../record/VERDICTS.md) has the verdicts.

## Sealing, by reading

Nothing in this table was run before its mend. Those marked † are now among the hostile desk's tricks.

| found in | what a desk could do, or what went wrong | since |
| --- | --- | --- |
| the design | † Drop a message, and show a deleted document under its ID. The next entry's parent was then found. | A name covers the kind. |
| the design | Give the source a shut-out editor's audience entry in place of the true one. The serials agreed, so nobody was told. | Entries are judged by their signed recipients. |
| the design | A source's second device chose a journalist, whose replies still went to everybody. | The team follows that choice. |
| the design | Narrowing could leave nobody, which on the wire meant everybody. An honest hand-over by an editor who then left needed the safe. | There is no narrowing. |
| the design | A program verified a stolen laptop's entries by its folder's list, before its view came. | It gives no verdict until then. |
| the design | Hold "yes" back until the source has asked another question. The two look as if they were written at once. | Stated as a limit. |
| the code | † Drop a message, and call the document after it deleted. A tombstone has no parents. | A document no longer stands for its parents. |
| the code | † Answer a page with fewer entries than the program had verified. | The page is refused. |
| the code | Change a source's team by delivering one of its older messages late. Pin a conversation with a note from another. | Mended. |
| the code | With a removed editor's key, lift a restriction. | Both ends are told. It is not prevented. |
| the code | Give a new enrolment key's folder forged personnel, which the safe then believed. | Mended. |
| the code | What a source had queued came after a newcomer's shares, and stayed closed with nobody told. | The page says so, and naming the readers again shares it. |

## Sealing, by running

The hostile desk is a stand-in, and not a patched desk, so that its tricks are one short table for both victims. Towards editors it rewrites the real desk's answers. Towards a source it is an intake node with the desk's keys, which plays a script.

The seizure first tried every 32 bytes of every old record as a key to the archive. That took 40 to 90 s, and grew with the run. It now takes them from a fresh backup, keeps those of earlier seizures, and takes 7 to 45 s.
Its control was needed: at first it opened no part at all, since it had missed each part's checksum.

Four bugs were planted together, and `hostile` caught three: any signer believed, no new key at a removal, and no notice of a missing parent. The fourth took out one test of plain entries. A second test in the product still refused them.

| found by | what | since |
| --- | --- | --- |
| record 9002 `sealed` | **A wrong answer.** A search silently missed all that a former key had signed, and so an editor's own notes after a lost laptop. | Mended. |
| record 9002 `sealed` | Three messages were sealed to one editor, whom a colleague then shut out, with no warning. Only the safe could open them. | The page warns. The safe is still needed. |
| record 9003 `sealing` | **A leak.** Replies to a voided conversation stayed plain for ever. | Mended. The seed then held. |
| record 8104 `full` | A source whose conversation was deleted was refused three times as a newcomer, though a seat was free. By reading, that was being kept for its own return. | Mended. The seed then held. |
| record 9020 `cells-sealed` | A program lists from its own index. So a conversation was still listed for an editor 0.3 s after they were shut out, and again just after a start. | **Not mended,** and the judge is unchanged. |
| record 9006 `upgrade-sealing` | Three returns that began during the upgrade each took about 78 s, a minute beyond its end. | Not looked into. No promise gives a bound. |

## Where the record was wrong

Each of these failed a run, and the record was then changed. **Someone else has read the last as code, and the others only as these rows.**

| seed | the record's mistake | now |
| --- | --- | --- |
| 9001 | It wanted an order between a note and a later message, which have none. It also held a tricked source's screen to an honest desk's promises. | The note is last, and the tricks' own rule judges those screens. |
| 9002, 9003 | It wanted every key to arrive by *Share the past*. | Editors also name the readers again. The safe hands over only what none of them can open. |
| 9003, 9004 | It did not know the words by which a program says that it is catching up. | It does. |
| 9003 | It took a page that could not show the news for one that marks it as read. It downloaded by the name of a document that it could not open. | Such a look may or may not mark it, and such a document is not picked. |
| 9004 | A program left an editor out of a restriction in the second between the old key's end and the new one's naming. | That is allowed until the recovery is done. |
| 9006 | A device that had been left came back late, and sent its waiting messages after another device's. | That is allowed only if its screen had shown the other's as saved, and its own as waiting. **This applies to every shape.** |

The light sources now hide and label entries as the real screen does, which mends the two weaknesses of [the eleventh look](eleventh-look.md#a-second-reading-of-the-light-sources).

## The runs

Two to four runs shared four cores, which were often all busy. *Packed* is that commit with the daybook's `packAbove` set to 0, since no run here has 10,000 keys.

| at | held | failed |
| --- | --- | --- |
| f546af43 | record 8101 `lone`, 8102 `twins`, 8103 `spool` | record 8104 `full` |
| 78a4d517 | record 8105 `lone-restore`, 8106 `damage`, 8107 `salvage`, 8108 `large`, 8109 `upgrade`, 8110 `cells-restore` | |
| 945905a9 | record 8111 `lone-upgrade` | |
| 00d2218f, with the daybook | record 8120 `three`; check 926, 27006 | |
| 01a75832 | record 8104 `full`, 8113 `sick`, 8121 `restore`, 8122 `salvage` | |
| c5526bf9 | check 924; packed, record 8130 `restore` and check 846 | |
| while the sealed shapes were being written | record 9001 `hostile`, 9003 `sealing`, 9005 `cells-sealed` | 9001 to 9004 and 9006, as above. The records of 9004 `sealed-restore` and 9006 `upgrade-sealing` hold under the corrected judge. |
| 0abb21ee to 5a6f80ab | record 8112 `cells-chores`, 8140 `sites`, 9011 `sealed`, 9013 `sealed-restore`; check 921, 1016, 2027; packed, check 2029 | |
| 2c526a9f | record 9021 `hostile`, 9022 `sealing` | record 9020 `cells-sealed` |
| 43637806 | check 906 | |
| 3ea1856f | check 932 | record 8141 `cells-upgrade-restore` |

In 8141 a conversation was deleted, and its codename began again and withheld its history. A backup of level 4 then brought the first conversation back, with its history. That breaks P44, as [secrets.md](../docs/secrets.md#what-deleting-does-not-reach) says it can. The judge is unchanged.

Not run: the record's `cells`, `chores`, `cells-upgrade` and `upgrade-restore`, and most of the check's trials. Nothing here tries bundles, teams, or damage to a daybook's sheet before a salvage.

## The second reading

| test | as strict? | |
| --- | --- | --- |
| the store's fault tests, which now save lazily | Yes. | |
| the device's simulation, with its hooks for sealing; the order before a voiding | Yes. | Its sealed form now excuses a missing audience, but only one that a device kept from a deleted conversation. |
| `TestNoNewcomerIsPutOffForEver` | It is still exact. | One wait grew from 10 s to 40, which is the mend for 8104. |
| `TestAStockThatTheViewHasThinnedKeepsNoReserve`, `TestWhatComesAfterTheSharesCanBeSharedToo` | Stricter. | |
| `TestWhatIsSaidAfterARevocationIsNotUnderAStolenKey` | Yes. | It now recovers first, as a salvage does. |
| the attack `readers` | Yes, in its limits. | Its control needs five times the sessions, and it no longer tries an unsealed newsroom's hello. |
| the lab's readers, in processes of their own | No: the load eased when the machine was short. | A limit on `readers.lag_max_s` mends that for the measured time. The warm-up is still gentler. |
| the lab's sealed record | Yes. | A tip's time is when the desk has it, and not when an editor can read it. |

The session's transcripts that were written again were not read, nor was the change to the editors' program's test of a restore.
