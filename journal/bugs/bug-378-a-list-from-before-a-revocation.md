# 378: the root kept a stolen identity that its spare had revoked

**Found by** a tester of the operator's tools, by reading.

**How it showed.** In the test below. The root has signed more often than its spare, as it does for each further cell. The spare revokes. Given the new `service.key`, the root took up the revocation and kept its own list, so its next renewal would certify the stolen identity.
The spare took that list back too, from any cell's earlier file.

**The cause.** Of two lists the one with the higher issue stood, and each copy of the root counts its own issues.

**The fix.** The list with more revocations stands, and the issue decides only between equals. A list's certificates must have its charter's count, so an earlier list cannot be passed off beside a later charter.

**The test** is `TestNoListFromBeforeARevocationOutlivesIt`.

**The cost.** Nodes that only the other copy had certified must be certified again, as the revocation has voided their certificates in any case.
