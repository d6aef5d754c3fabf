# 1952: texts and names outlasted `seal-stored`

**Found by** record 41031 `sealing`, at 29643fcd, on a starved machine. It broke P98, and nothing else. The record was not kept, so no cause can be shown to be that run's.

**A cause of the names.** Since 36de10d6 an upload is paused when its session ends, where it had been called damaged. `seal-stored` left the name of every unfinished document, since a job that moves its bytes has a copy of the record.
So the name of a paused document stayed in the spool and in each backup, and the command failed, until that device came back. The record's sources change devices during uploads, and it takes that failure for success.

**Fix.** The name of a paused document is sealed. Its upload can still go on afterwards.

**Test.** `TestSealingWhatIsStoredDoesNotWaitForAPausedDocument`, which failed before.

**Still open: the texts.** Before the fix that test found only the name, and no message or reply. Two guesses are left, and neither is shown.

- A reply or a history waited for its source at the last `seal-stored`, which is K45. A history has both texts and names, and a device that closes as soon as it is welcomed can leave one waiting. The record does not run the command again before its seizures.
- A seizure reports `marker` beside each `name`, and that may have been read as a text.

By the code, a conversation that is set aside still has a card, and a declined document has a verdict, so both are sealed. Run the seed again with `KEEP`, and read what `seal stored` printed.
