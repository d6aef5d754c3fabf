# 3015: a converted backup undid a voiding

**Found by** the outside test of the operator's tools.

**How it showed.** With one archive lost and the other put back to before the upgrade, a converted backup was restored as whole. A void codename read its history.

**Cause.** The lack of a log was taken as proof that this release had never served.

**Fix.** Nothing that is left can tell: the mirror is empty before an upgrade too, and the authorities do not know a desk's level. So `restore` asks, or needs `--died` or `--stale`, as for a log.

**Test.** `TestAConvertedBackupIsWholeOnlyWhileTheArchiveIsAsItWas`.

**Cost.** A script that restores a converted backup must add `--died`.
