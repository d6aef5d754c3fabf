# 875: a restore undid the voiding of a conversation that was older than the bucket

**How it showed.** A newsroom with no bucket took a tip and a backup, and was then given a bucket. The source voided its codename, which left a memo. After a restore, the codename brought the whole history back.

**Cause.** A memo is named after the conversation's key, which was drawn at the beginning only if there was an archive. So the backup had no key to find the memo by.

**Fix.** The key is drawn at the beginning, always.

**Test.** `TestAVoidCodenameStaysVoidThoughItBeganBeforeThereWasAnArchive`, which fails without it. On the real programs the codename was then unknown.

**Cost.** None: the head always had room for the key.

**What is left** is part of 318. A choice made while there is no archive leaves no memo. A conversation from before this fix gets its key at its next step, so a backup from before that lacks it.

**Attacked** on the real programs, with no archive. Three desks went through two salvages and a restore, each copied while sources returned: six conversations stayed whole, and none was doubled or set apart.
One desk's disk was damaged in eight ways after returns and voidings, and salvaged: every listed conversation could be read, no void ID came back, and each run that lost tips had a note that said so. Before `finish-upgrade`, a build that knows only level 3 served eight conversations, four of them begun under this fix.
With a bucket added after the backup, a voiding and a withheld history both outlived the restore. Nothing was found.

**Found by** a tester of the operator's tools, by reading.
