# 762: a used invitation worked again after a restore

**How it showed.** An administrator joined, and every disk was lost within ten seconds. After the restore the same link set the account up again, with another passphrase.

**The cause.** Only an account that replaced another was put in the memo at once. A first one waited for the next round.

**The fix.** Every account is, before the editor is answered. As with a removal, an archive that is down delays that: see [318](bug-318-restore-undoes-removals.md).

**The test** is `TestAnInvitationThatWasJustUsedStaysUsedAfterARestore`.

**The cost.** One read and one write of the archive when an editor joins.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs, with a bucket that hung. The editor joined in under six seconds.
