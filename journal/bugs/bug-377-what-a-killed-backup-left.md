# 377: what a killed backup left stayed for good

**Found by** a tester of the operator's tools, by reading.

**How it showed.** A backup that is killed leaves `.partial-…`, a copy of the spool. It kept what was deleted later, and passed for a second spool, so that the folder gave up no deleted document again.

**The cause.** Nothing but the run that made it would remove it.

**The fix.** A later backup removes it, once that has succeeded.

**The test** is `TestAWholeBackupClearsAwayWhatAKilledOneLeft`.

**The cost.** Of two backups into one folder at once, the slower may fail.
