# 318: a restore brought back removed editors, ended sign-ins and void codenames

**How it showed.** After a restore, a removed editor's sign-in worked, and a return by a void codename got the history. So did one whose history was withheld.

**The cause.** Each of those was recorded only in the spool, and a restore is for when every spool is gone.

**The fix.** Each leaves a *memo* in the archive, which a restore does not take back, and a restored cell heeds the memos once.

- The editors share one, sealed under the desk's key. It is a copy of the staff with no secrets and no sign-in that works, merged like any other, so it can only shut out.
  It is written before a removal is confirmed, or else within ten seconds of the archive working again. A restored desk lets nobody in until it has merged it.
- A source's choice leaves an empty one, by a chore that is saved with the choice. Its name is a hash of the conversation's key, which is now drawn at the beginning.
  Until the cell has been through them all, each return looks for its own.

**The tests** are `TestWhoeverWasShutOutStaysOutAfterARestore` and `TestASourcesChoicesHoldAfterARestore`.

**The cost.** Just after a restore, sign-ins and returns wait while the archive is down. They do not wait for one with no mark, which may be gone for good.
An editor who was invited or changed a passphrase since the backup needs a new invitation. Each cell reads the editors' memo every ten seconds.
The bucket's provider sees when accounts change, and when some source makes a choice. A source's memo, of four bytes, is never removed. What a rehearsal on the live bucket does to accounts counts at the next real restore.

**What failed.** A key had meant that there may be segments, so at first every deletion asked the archive to remove some, which a purge would have felt. The list of seals now says that:
`TestDeletingWhatWasNeverFoldedAsksNothingOfTheArchive` and `TestAFirstSegmentThatWasNeverListedGoesWithItsConversation`.

**Not chosen.** A memo named after the codename's ID would need no key, but would let whoever has the bucket and a codename see that it had been used.

**Still open,** where the memo is lost too or never got there: `TestAVoidCodenameStaysVoidThoughTheArchiveIsLostToo` is marked.
Take two newsrooms that are alike up to a backup, in one of which a codename is then voided, and let both lose every spool and the archive. All that is left of them is the same,
and the source has erased its folder. So a restore does the same in both: it opens the void codename in one, or shuts out a source who did nothing in the other.
That argument covers an archive that is lost. Where it was only down, a choice could act at once and be confirmed only when its memo is there. That is [now so](../permanent-names.md).
A backup from before this fix has no key for a conversation that had not been folded, and so cannot find its memos.

**The accounts' half is closed.** For editors the second choice costs only invitations, so it is now made: a restore that finds no memo suspends every account, and voids every earlier invitation.
A removal or a sign-out still acts at once, but is confirmed only when the memo has it, and is otherwise a 202. Each editor keeps their ID, and so their conversations.
Two tests had told one story and demanded opposite ends. `TestARestoreThatFindsNoMemoSuspendsEveryAccount` replaces both. The record now excuses no confirmed dismissal after any restore, and invites its staff again after one that lost the archive.

The first form failed the record (seed 1, `lone-restore`): a backup copies the memo too, and `restore` put that old copy in the empty folder, where the desk believed it.
It is now left out: `TestARestoreDoesNotBringBackTheEditorsMemo`.

The cost: a folder that is merely not mounted at the first start after a restore suspends everyone too. A newsroom with no archive is suspended by every restore and salvage.
Not covered: with no archive, a backup from an earlier release, which lacks the desk's note of its era; and several cells with no archive, which the manual does not allow.

**Attacked,** on the real programs: choices made before and after a return, a restored desk whose bucket is down, and three desks upgraded one at a time. Those held.
A removal and a voiding that were confirmed while the bucket was down, as it stayed until the spool was lost, were both undone. A choice that a desk from before this fix has taken leaves no memo.

**The record** no longer excuses these after every restore, but only if the archive was lost or down, or the choice had just been made. Its sources choose after the backup, and return after the restore.
With the archive kept, the programs of 28f773c then broke P44 and P59 (seed 9105, `lone-restore`), and these did not.
A second reader found that one cell's restore had come to excuse a choice in a cell that it left alone, and took that back: `TestARestoreExcusesNoChoiceInACellThatItLeavesAlone`.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.

**Stated as a limit.** The marked test demanded what the argument above rules out, and is deleted. Shutting every codename out after such a restore would pass it, and cut off every honest source who had no folder left.

**The sources' half now takes the safe side too.** The argument above missed a third way: let the codename in, and give it no history. A restore that cannot show that it has every memo does so,
and with no archive it suspends accounts whichever release made the backup (K68). See [the design](../taken-away.md) and `TestARestoreWithNoArchiveOpensNoHistoryThatItsSourceClosed`.
A void codename can then still write to its conversation and read new replies, and editors are told so there. An act that was never confirmed, since the archive was down until the disks were lost, is still undone if that archive comes back.

**A first archive at the restore** has no gap, and so passes for whole: `TestAnArchiveThatIsFirstGivenAtARestoreVouchesForNoHistory`, marked.
**Tried, and undone:** doubting any backup that had neither marked an archive nor looked for gaps. Both happen in the background, so a cell that had an archive, and stopped in its first seconds, withheld every history.
That once failed `TestADocumentThatASalvageLosesWithItsEntryShowsAsLost`. The cell would have to save that it has an archive before it serves.
