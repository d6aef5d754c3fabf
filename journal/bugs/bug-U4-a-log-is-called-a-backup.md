# U4: after a restore from the log, both ends read "from a backup"

**Found by** the outside check of the record. *Erase* also said "Your codename still works" to a source who had been shown none.

**Cause.** The words are older than the log, and a source is not told which kind of restore it was.

**Fix.** The source's notices, and the desk's in a conversation, say "was restored". Every conversation now has a codename that was [typed back](../codename-first.md).

**Test.** The tests of a restore's notice, in `lanternpost/source/restore_test.go` and `lanternpost/desk/restore_test.go`.

**Cost.** A script that looks for the old words must look for "was restored on".
