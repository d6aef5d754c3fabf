# Bug 147: a salvage left sessions in two vaults, and what was deleted later came back

**How it showed.** Forty conversations had ended and been packed. The disk lost the upper half of each vault's split. After the salvage an editor deleted them all, and was told so. Two were back in the inbox, with all their words.

**Cause.** The upper vault was as before its split, and so still had the lower one's sessions. They were found there once the lower was empty.
By reading, its next split could also take the lower's key, and replace all that had been packed there since.

**Fix.** A salvage with losses leaves each session only in the vault that has its range (`vault.Mend`). If that vault was written later, the other copy goes. If it was written earlier, it had been emptied and is back, and the session moves into it.
Only the salvage can tell which, since a backup has no revisions.

**Test.** `TestASalvageLeavesEachPackedSessionOnlyInItsOwnVault`, which fails without it, in both its cases.

**Cost.** Such a salvage reads the database once or twice more, and holds each packed session's ID in memory. Not measured.

**Found by** the author of the fix for [145](bug-145-a-session-in-a-vault-and-out.md), by reading, and shown by a tester of that fix on the real programs, with chosen records blanked.
