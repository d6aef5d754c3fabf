# 3020: Every backup failed, for something in the bucket that was not the newsroom's

**Found by** the outside test of outside services and everyday inputs. **It showed** so: its script was held back. An object such as `reports/2026` was named as a lost part.

**Cause.** Any key that ended in a number passed for a part, at any depth, and one with no checksum for a damaged part.

**Fix.** A part's key is exactly a name and a number. Beside what the spool needs, a backup copies only names that a desk gives. A damaged part that nothing needs is no loss.

**Test.** `TestABackupPassesOverWhatIsNotTheNewsrooms`.

**Cost.** None.
