# 1505: a restore gives back a reply of a history that was withheld before the backup

**Found by** the test of the fixes to restores. It is what is left of 1055, and is listed under that number.

**How it showed.** A source withheld the history. A reply waited at the backup, and was then read. After a restore the codename alone brought it back. 34c37f7a does the same.

**Cause.** Only a choice that a restore makes again holds back the waiting replies, and reading one leaves no memo.

**Fix.** None: it is open. Holding them back for every withheld history would spread 1459, by which unread replies are not sent, to all such sources. That was judged on paper. A memo for each reply that such a source saves would mend both.

**Test.** `TestARestoreGivesBackNoReplyOfAHistoryThatWasWithheldBeforeItsBackup`, marked.
