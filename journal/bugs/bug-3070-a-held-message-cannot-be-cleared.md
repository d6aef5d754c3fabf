# 3070: A held-back message could be cleared only by sending it twice

**Found by** the outside test of the source's pages. "Not everything has arrived" stayed for good.

**Cause.** Only a document could be given up.

**Fix.** `Cancel` takes a message that is held back. The pages offer *Do not send it*, and the terminal `/cancel` with no name. It is not cleared unasked, since a person may mean to say the same twice.

**Test.** `TestAMessageThatIsHeldBackCanBeGivenUp`.

**Cost.** None.
