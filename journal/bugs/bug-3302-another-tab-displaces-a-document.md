# 3302: In the program's page, a second tab dropped the first tab's document without a word

**Found by** reading the screens for other ways to lose what a source has chosen. One tab reviewed a document, and another chose a file, or locked. *Send it as it is* in the first then sent nothing, and said nothing.

**Cause.** There is one review. A press for any other document was taken for a repeat.

**Fix.** The screens remember which document was displaced, and name it as not sent.

**Test.** `TestADocumentThatAnotherTabHasDisplacedIsNamedAsNotSent`.

**Cost.** None.
