# 1227: a desk that knew of its revocation still let editors in

**Found by** the second outside test of the operator's tools.

**How it showed.** A desk that missed the new file took earlier sign-ins, and invitations by the revoked key.

**Cause.** Only the sources' side asked the view.

**Fix.** Every check of a sign-in, an invitation or an operator's signature asks it too.

**Test.** `TestADeskThatKnowsItsKeysAreRevokedAdmitsNobodyByThem`.

**Cost.** None.
