# 3092: A purge set aside a tip that an editor had read, downloaded and exported

**Found by** the outside test of the newsroom's logic, through the API.

**Cause.** Only a mark as read counted as having looked.

**Fix.** The first reading, download or export marks the conversation as opened, and nothing as read.

**Test.** `TestAPurgeSparesWhatAScriptHasReadOrDownloaded`.

**Cost.** One commit, the first time that a conversation is read.
