# Two archives, and a scrub

**The problem.** A bucket had the only copy of each document that had a receipt, and of all folded history. When it lost one, `/healthz` stayed green until an editor asked for it (K7).
To change buckets took `move`: two runs, a stop of every desk, a closing mark, notes of deletions, and a second mode for a bucket that took no writes. It had five open bugs.

**The rule now:** whatever leaves the spool is in two archives, and the spool says what they must have.

## The choices

| question | chosen | against |
| --- | --- | --- |
| Where do the two meet? | `archive.Mirror` is itself an archive. Backups, restores, sweeps and the mark did not change. | A list in `newsroom.Config`, which every caller would loop over. |
| What does the scrub compare? | Each archive with the spool. | One archive with the other. That cannot tell "deleted here" from "lost here", so one that is put back would spread deleted parts. Nor would it see a part that both had lost. |
| What makes a copy sound? | The spool's key opens it. | Its checksum, which whoever writes to the bucket can make fit. |
| Who scrubs? | One node of each cell. Its findings are a shared entry, so every desk fails `/healthz`, and a restart forgets nothing. | Each node for its own sessions: three listings and scans for one, and an alarm on one desk of three. |
| How is absence found? | One listing of each archive. | A listing for each conversation: at 40,000, that is 80,000 requests a pass. |
| When may the old one be dropped? | The new one gets the mark and the cell's signature last. A desk with no marked archive already counted it as down. | A state in the spool, which `check` could not read without a node. |
| How is it configured? | `[bucket]` or `documents` stays, and `[[mirror]]` is added. | One list, which would have changed every file. |

**A mend can cross a deletion.** So each batch is noted in the spool before it is put, and the spool is read again afterwards. If the record has gone, the name is removed again, by this node or by the next to lead.

**The alarm outlasts the mend** by three minutes. A small archive is mended in under a second, and no monitor would have seen it.
A new archive raises no such alarm once it is full. The findings name the archives that were once filled, which tells a new one from an emptied one.

**A read asks the archive that answered last,** and the other after 300 ms. That hid a hung archive from the node's five-second reading, and the alarm came only with a put's timeout, a minute later. The test found that. Each copy is now read by itself too.

## The pace

A pass rests for 30 s, and 2 ms more for each record and part. It reads enough parts to go round in a week, at least 4, and at most one for each 100 ms of its rest.
These figures are computed, for each archive.

| line | a pass every | listings a day | all is read in |
| --- | --- | --- | --- |
| 200 conversations, 1,000 parts | 33 s | 8,000, with the log's names | 2.3 hours |
| 40,000 conversations, a million parts | about 50 minutes | 30,000 | a week |
| the same, 90 million parts | about 4 days | 20,000 | about 35 weeks |

So on a full line that keeps months, rot that no listing shows can lie for long, and the inventory takes 16 bytes of memory for each part. Nothing was run at that size.
Reading everything each week would there cost 7 TB of downloads from each provider.

`BenchmarkFill` has a lone desk fill one folder from another, in memory, on three busy cores: 980 parts of 4 KiB a second, or 780 of 256 KiB (200 MB/s). Between buckets, 32 parts are under way at once.

## The tests

`TestEitherArchiveCanBeEmptiedDamagedOrPutBack` was written first, and failed with "no alarm". It draws an order of six faults, which strike the two archives in turn, so each must have been mended before the next.
At a desk's own pace it took 37 s, mostly for idle virtual minutes. So `Scrub` takes its rest as an argument, and the test takes 5 s. Eight seeds pass.
Three planted bugs were each caught: no second look after a mend, none after a restart, and a copy that is trusted for its checksum.

`record/run 7 mirror` empties each bucket in turn under load and other faults, and then damages a third of one. Every promise held, with 176 downloads.

`record/run 8 lone-mirror` lost nothing, and showed two weaknesses. With a third of a folder rotten, the scrub still read four parts a pass, and health was green between finds. And a restart ended the alarm.
Now one loss has every part read at the greatest pace, and the findings have its time. That run's judge also took the alarm itself for a failed request, and the next run took it for a desk that was not well. In these shapes alone, the recorder now accepts that answer.

`make stores` runs MinIO 2025.01.20 and SeaweedFS 4.18. Both list a log of 1,050 objects in order from any name, and in 200 rounds of two writers who put and then list, one always saw the other. Each was emptied, and mended from the other.
Then each in turn restored a lone desk that had lost its disk and the other store. That takes three minutes, and needs `micromamba`, so `make test` leaves it out.

## The log in a folder

A lone desk beats early, so its log can have 100,000 names, and lists after each beat. Objects therefore lie in directories of 256 beats, and a listing from a name reads only the last.
"Read until two readings agree" would never end under such writing. It is enough that nothing of the first reading is missing from the second.

Every file is written at the folder's top, and renamed into place. Each deletion removes those that are over a minute old, so a killed desk leaves none for long (K53).

## Left as it is

- **The scrub removes nothing that it did not put.** An archive that is put back has parts of what was deleted since, whose keys are gone, until `sweep` (317). To remove them by rule would be a guess: they may be another cell's, or a later spool's.
  Tombstones in the archive would be proof, but would keep the time of each deletion for ever, as memos did.
- **An unmounted folder looks like an emptied one,** and is filled where it is, if the desk may write there.
- **`wick serve` takes folders, and no bucket.** That would link the bucket's client into the program that handles the root key. A service in Go can give `Bucket.Logs` to `intake.Config`.
