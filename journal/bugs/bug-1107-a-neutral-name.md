# 1107: the program's own neutral name is taken for the codename

**Found by** the outside test of ordinary inputs.

**Cause.** `document-2` has nothing but a word of some codenames.

**Fix.** Names of the program's own form are not searched.

**Test.** `TestANeutralNameIsNotTakenForTheCodename`.

**Cost.** None.
