# 1456: archives that were put back passed for whole on a wrong `--died`

**Found by** an attempt to break the restore.

**How it showed.** `restore` printed when the log ends, and the operator gave that time back. Voidings and deletions were undone, with no safe side.

**The cause.** The command checked its own answer, and asked for a time that nobody knows to within two seconds.

**The fix.** It asks what an operator can know: was every archive down, or put back? And it checks that word. If most authorities had a heartbeat from the cell over ten seconds after the log's end, it refuses before its claim, and asks for a later copy or `--stale`. A forced restore is then stale.
`--died` stays as the way to say "no", since the manual's commands have it. See [one rule for the lease](../one-rule-for-the-lease.md).

**The test.** `TestAnArchiveThatWasPutBackDoesNotPassForWholeOnAWrongWord`, `TestOneAuthorityCannotMakeALogStale`.

**What is left.** If most authorities have restarted since, or do not answer, a wrong word still passes. No witness is left then (limit 2).
