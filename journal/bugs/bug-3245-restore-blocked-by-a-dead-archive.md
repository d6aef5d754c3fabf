# 3245: the manual's restore could not begin on a clean machine while an archive was down

**Found by** the second outside test of the operator's tools.

**How it showed.** `install.sh --no-start` failed its check, and installed nothing.

**Cause.** A failed archive was excused only where the machine already had the same settings.

**Fix.** With `--no-start` the offline check is enough. The restore judges the archives itself.

**Test.** The outside test's script, on the real `install.sh`.

**Cost.** A wrong bucket shows at the restore, one command later.
