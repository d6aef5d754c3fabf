# 3067: What editors could read was called "Not delivered" after a voiding.

**Found by** the outside record of clients' requests. A device was closed before its acknowledgements came, and another voided the codename.

**Cause.** A denial marks every entry absent. One face made up for that, and only for entries that were seen saved.

**Fix.** `Device.Reported` has the rule for every face: after a voiding, what may have left "May not have arrived". It stores nothing, so older folders are told the same.

**Test.** `TestAfterAVoidingElsewhereNothingIsCalledUndelivered`, `TestAllFacesTellTheSameStory`.

**Cost.** A message that never left is called uncertain too.
