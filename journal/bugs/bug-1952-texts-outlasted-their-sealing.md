# 1952: texts and names outlasted `seal-stored`

**Found by** record 41031 `sealing`, at 29643fcd, on a starved machine. It broke P98, and nothing else. The record was not kept, so no cause can be shown to be that run's.

**A cause of the names.** Since 36de10d6 an upload is paused when its session ends, where it had been called damaged. `seal-stored` left the name of every unfinished document, since a job that moves its bytes has a copy of the record.
So the name of a paused document stayed in the spool and in each backup, and the command failed, until that device came back. The record's sources change devices during uploads, and it takes that failure for success.

**Fix.** The name of a paused document is sealed. Its upload can still go on afterwards.

**Test.** `TestSealingWhatIsStoredDoesNotWaitForAPausedDocument`, which failed before.

**The texts.** There were two guesses: that a reply or a history waited for its source, which is K45, or that the `marker` which a seizure reports beside each `name` was read as a text.

The seed was run again on 29643fcd, and kept. It broke P98 alone, with "backup marker, backup name, spool marker, spool name", and no message, reply or note. The last `seal-stored` had failed, with one conversation waiting.
So that run had the names, and no texts. The same seed then held every promise once, with the fix. The first run's record is gone, so K45 cannot be ruled out there. It is listed by itself, and the command fails while it holds.
