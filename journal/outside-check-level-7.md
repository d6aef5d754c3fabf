# The first outside check of the log and the notes

Someone who wrote none of the code ran the real programs, on a few processors of a machine that was several times overloaded. Each seed ran once. [The verdicts](../record/VERDICTS.md) rest on these runs.

## The record and the check

A number in brackets is the seed whose shape that one has. Of 20 runs of the record with a restore, 13 held. Seed 79031, `sealing`, was stopped for want of time. The shapes that are named nowhere below were not run, and they are most of the check's.

| code | judge | seeds that held |
| --- | --- | --- |
| 080d820c | record | 79001 `sealed-restore`, 79002 `restore`, 79003 `lone-restore`, 79004 `cells-restore`, 79005 `sites`, 79006 `mirror`, 79007 `recent-upgrade-restore`, 79008 `sealed`, 79009 `salvage`, 79010 `sick`, 79012 `cells-sealed`, 79013 `lone-mirror`, 79014 `damage` |
| 080d820c | check | 30092 |
| 0ae199d2 | record | 79018 `lone-restore` |
| aab3a5ff | record | 79020 `cells-restore`, 79021 `restore`, 79022 `lone-restore`, 79023 `recent-upgrade`, 79026 `sealed-restore` |
| aab3a5ff | check | 28593 (33), 28599 (39), 28620 (60), 28638 (2003), 28641 (2006), 28651 (2016), 60091 |
| 50ffff86 | record | 79027 `cells-chores`, 79028 `twins`, 79030 `lone-restore`, 79032 `full`, 79033 `cells-restore`, 79034 `sealed-restore`, 79035 `cells` |
| 50ffff86 | check | 28584 (24), 28586 (26), 28591 (31), 28595 (35), 28597 (37), 28600 (40), 28611 (51), 28613 (53), 28625 (1005), 28640 (2005), 28642 (2007), 28646 (2011), 28650 (2015), 28652 (2017), 30095, 30097, 90079 |

**These failed, and stay failed.**

| seed, shape and code | what showed | why |
| --- | --- | --- |
| 79090 `recent-upgrade-restore`, 50ffff86 | P14: a sound disk was called damaged | [2544](bugs/bug-2544-a-converted-disk-called-damaged.md) |
| check 28594 (34), 50ffff86 | the cell did not serve again | [2546](bugs/bug-2546-a-restored-cell-waits-for-removed-nodes.md) |
| check 28629 (1009) and 28647 (2012), 50ffff86 | stalls, and unfinished audits. In the first, saved entries that the audit did not find | Not known: [2547](bugs/bug-2547-two-cells-stood-still.md) |
| 79016 `restore`, 0ae199d2; 79025 `cells-restore`, aab3a5ff; 79029 `restore`, 50ffff86 | P13: one source never finished | 1841. The archives were lost too, and a reply that waited at the backup was never sent. |
| 79019 `upgrade-restore`, 0ae199d2 | the same | 1841 again, but the returning device had the reply among its 32 newest. `newestReplies` leaves out those from before level 5, so the desk says *Not confirmed*. |
| 79017 `cells-mirror`, 0ae199d2 | P12, P13, P38, P40, P49, P66: five segments were in neither archive | **We think the recorder wrong (2542).** It strikes again once `mark/0` is back, which the first cell to finish writes. Cell 0 was paused, and had not refilled the emptied archive when a third of the other was damaged. It logged "filled" 30 s later, and no read had failed before that blow. It should wait for every cell's mark. |
| 79015 `sealed-restore`, 080d820c | no verdict: the recorder could not remove a stopped desk's folder | Something wrote there meanwhile (2543). The first backup was due, and writes to that folder, but this is not proved. |
| 79024 `hostile`, aab3a5ff | no verdict: the desk aborted the recorder's own session | The recorder still said that it spoke version 3 of the tip line. It now says 5. |
| 79091 `hostile`, 50ffff86 with that change | P100, on a source, its honest control too. It was stopped after two such tricks | The stand-in never served (2545). The tricks on the editors' program were all caught. |
| 79011 `cells-upgrade-restore`, 080d820c | out of time at 745 s. What was recorded breaks P13 and P49, and nothing else | Searches took 20 to 28 s in the last inspection, and calls to a bucket on the same machine timed out. That began when the tester added five more programs and a build to the same processors. |

## The reproductions

The 145 scripts of earlier testers were ported, and ran on 080d820c to 50ffff86. **138 passed.** One that gave no verdict for want of a port ran again once it had one.

The port gives each newsroom two archives, and takes from both what the one used to lose. Editors name a version, so that no script passes for a 428 alone, and the log's objects count as no document.
Stories of `move`, salvage, memos and `finish-upgrade` were retold with what replaced each. Four now accept a refusal that the product has gained: of an old disk, of a second choice of team, and by `seal-stored` or the converter. **Nobody else has read the port.**

| script | result | why |
| --- | --- | --- |
| K3's | fails | The server got 4,284 bytes of a million after `serve` restarted, much as at 5bf3af76. We think the script wrong: it wants every byte, where P4 and P77 allow a reset, and does not look at what the client was told. |
| a colleague's note counts as unread | fails | That is now meant: see P50 below. |
| K18's; a purge while a cell is down | out of time | Each makes hundreds of writes at a lone desk with buckets, which takes a second for each (2101). That is the likely cause, and not proved. |
| a key store of over 4 MiB; a newcomer's past; 144 keys | out of time | Each enrols dozens of editors, on overloaded processors. The cause is not proved. |

## Other runs

- **A conversion under load.** Three desks of 5bf3af76 were killed while eight sources, an editor and an upload were at work, and were converted to 080d820c. Every desk gave the same 898 entries, 4 documents and filing as before, and all 1,232 things that were sent arrived once and in order.
  Every disk and the first archive were then lost, and the mirror alone gave all of it back. That newsroom was unsealed.
- **5bf3af76's examples,** unchanged, at 080d820c: `Example` and `TestShop` pass, and the two fragments in `library.md` and `readers.md` compile. Some exported names had gone with no word in the changelog, which now has them.
- **The README,** in a fresh clone of 96627bf9: `make build`, `make demo` and `make dist` work. The demo's two pages for sources load, and the checksums and a signature verify. `make test` and `newsday` were not run.
- **A reply to many, and a file for a source,** sealed, at 50ffff86. The editors' program and a desk were killed during the first, and each of six sources got it once. The file was offered, every disk and one archive were lost and restored, and it was fetched whole while a desk was cut off and the source was killed.
- **A lone desk that is silently cut off** from its archives and from `restore`'s machine, at 50ffff86: `restore` refused and changed nothing, and the tip that the desk confirmed meanwhile was kept. That refusal came from asking the gateways, which has since been taken out, so 2108 is open.

## Promises that are weaker than at 5bf3af76

| promise | what changed | does [the fault model's rule](../docs/fault-model.md#what-no-system-could-do) allow it? |
| --- | --- | --- |
| P11, P12, P18 | With one desk out of reach and two disks put back, the cell serves without writes that the third has. It used to wait. | **No: 2540.** Limit 2 needs there to be no witness, and the third desk is one. |
| P10, P39, P94, P129 | A desk that is lost together with the archives stops the cell. So does a restart with one node down, in a service with no archive. | **No: 2541.** Limit 4 is about one desk of three. |
| P12, P92 | K6, a service with no archive whose disks all go back, became a limit. | **We think not.** It was [refuted](fault-model.md#the-second-challenge) as a default that loses data, and all that had changed was a warning at each start. It is listed again. |
| P10, P39 | Chat waits while the archives and most authorities are down. | Yes, by limit 4. |
| P56, P108 | The log has a deleted conversation's key for an hour, and the root key opens any copy of it. | No limit applies. It is the log's design, and the manual says so. |
| P70 | Only a release of the same level upgrades node by node. | No limit applies. It is the converter's design. |
| P50 | A colleague's note marks a conversation unread. | It is a feature, and no fault. |
| P5, P77 | Dozing sessions resume later, and a Unix socket's server takes a cut for an end. | Only with new options. |

`record/PROMISES.md` is called frozen, yet P41, P50 and P70 were reworded in it.

The shorter manual had dropped sixteen sentences that still hold, and they are back. They were parts of P3, P54, P84, P108, P113, P118, P120, P121, P123, P142, P143, P144 and P147, and two limits: what spam's phrase shows, and that a browser may keep a draft on its disk.
`sessions.md` and `protocol.md` were not compared after their shortening.

## A second reading

| test | verdict |
| --- | --- |
| the record's P57 and P28, in 284cc3ad | Stricter, by reading. Each only takes cases out of an excuse. |
| `TestANodeSaysSoIfNothingCanShowThatItsDiskWasPutBack` | **Less strict** than K6's marked test, which it replaced. That wanted the entry or a new era. This wants a warning that every start with no archive gives, whatever became of the disk. The marked test is back. |
| `TestUpgradeToTheNextLevel`, in da88da77 | As strict about data. It now ends a `passed-over` alarm on any desk, where only each cell's last can rightly have one, so it would miss a false alarm. |
