# 3079: A reply to many counted a source who had voided the codename as sent

**Found by** the outside test of the newsroom's logic, and the outside test of the editors' screens.

**Cause.** Only the page looked for a voiding, and a desk files a reply whatever has become of its source.

**Fix.** Sending looks before each copy, and fetches the conversations again after each batch. A voiding found then is reported as missed, with `perhaps`.

**Test.** `TestAReplyToManyNamesWhoHasVoidedOrWrittenSinceItsPage`.

**Cost.** One fetch for each batch, which the program would have made anyway, and now waits for.
