# 1055: a restore gave replies of a withheld history to the codename

**Found by** the outside check of the record.

**How it showed.** A reply waited at the backup. Its source read it and withheld the history. After a restore the codename alone brought it back.

**Cause.** The memo is empty, so the restored head still had the reply as unread.

**Fix.** A return to a conversation whose history was withheld after the backup is not sent the replies that waited at the backup. Editors see them as failed, with a note. Doing so for every withheld history failed `TestWhatEarlierCommitsStoredOpens`, which wants such a reply delivered. So if the choice came before the backup, a reply that was read since is still sent once more.

**Test.** `TestARestoreGivesBackNoReplyOfAWithheldHistory`.

**Cost.** Such a reply that was truly unread must be written again, unless its session outlasts the restore.

**The rest.** A return now withholds the replies that waited at the backup whenever the history is withheld, however early that was chosen. `TestARestoreGivesBackNoReplyOfAHistoryThatWasWithheldBeforeItsBackup` has lost its mark. A reply from before level 5 still goes, since an upgrade may itself be a restore, and is documented to deliver it. A memo for each reply that is read would be exact, but would show the bucket's provider when such a source is there.

**The last of it.** An upgrade is [no longer a restore](../one-format.md), so that exception is gone. `TestWhatEarlierCommitsStoredOpens` restores a backup of level 4, and wants the reply withheld.
