# 1253: cells that met again brought back a passphrase or a role

**Found by** the second outside check of the record.

**How it showed.** During a cut, one cell replaced an editor's passphrase, and the other took away his role. Only the later change lasted.

**Cause.** Accounts merged whole, by the time of their last change.

**Fix.** An account notes when its secrets and its role each changed, and a merge takes the later of each. A result that mixes two copies outranks both, so an earlier release takes it too, and it voids the sign-ins of both.

**Test.** `TestNewSecretsAndALostRoleBothLastWhenCellsMeetAgain`.

**Cost.** Two optional fields. An earlier release drops them when it writes the account, which then merges as before.
