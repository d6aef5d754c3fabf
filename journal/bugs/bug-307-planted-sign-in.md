# Bug 307: a planted sign-in outlived a revocation

**How it showed.** A sign-in for an account that did not exist still worked after a revocation, and passed every restriction.

**Cause.** A missing account loaded as an empty one, whose time matched the entry's. Its empty name is the newsroom's own.

**Fix.** A sign-in needs an account that has a passphrase. Accounts are filed under the desk's key, which a revocation changes.

**Test.** `TestASignInWithNoAccountIsRefused`.

**Cost.** None.

**Found by** the outside review of 2100203, where it looked at security.
