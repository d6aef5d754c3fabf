# 1442: a reading names readers that a conversation never had

**Found by** the third outside check of the record.

**Cause.** A desk's list of editors is kept to those who are signed for. An answer that a new restriction had overtaken was kept to the new signatures.

**Fix.** The program then gives its own, later list.

**Test.** `TestALookThatARestrictionOvertakesNamesReadersThatThereWere`.

**Cost.** None.
