# 1234: a backup took the live folder for its own

**Found by** the second outside test of the operator's tools.

**How it showed.** With `documents = "DISK/archive"`, a backup to `DISK` copied nothing, succeeded, and shut the desk out.

**Cause.** Only a move checked that its two archives are apart.

**Fix.** A backup does too, with a probe, before it writes any mark. For a folder that was so taken, put any file at `ma/mark/0`.

**Test.** `TestABackupDoesNotTakeTheLiveFolderForItsOwn`.

**Cost.** A few more small requests.
