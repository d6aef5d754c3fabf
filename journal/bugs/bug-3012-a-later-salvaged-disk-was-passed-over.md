# 3012: `restore` passed over a salvaged disk that was ahead of the log

**Found by** the outside test of the operator's tools. **It showed** so: with both archives put back to before a restart and a snapshot, it restored the old log, and a tip was gone.

**Cause.** A spool forgets the runs before its last snapshot, and a forgotten beat counted as one that it lacked. The command dropped that refusal in silence.

**Fix.** A forgotten beat counts as the copy's own, unless it is later in time than the copy. `choice.go` prints both times, and which is taken.

**Test.** `TestACopyThatHasForgottenTheLogsHeadIsAheadOfIt`.

**Cost.** One more reading of the salvaged file.
