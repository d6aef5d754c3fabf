# 3225: Narrowing a conversation's editors with no version undid a colleague's later widening

**Found by** the outside test of the clients.

**Cause.** Only a widening asked for a version.

**Fix.** With no version, `editors` may set a first restriction, or repeat the one that stands. Anything else is a 428, in the program and at an unsealed desk.

**Test.** `TestTheProgramReplacesNoReadersWithNoVersion`, `TestARestrictionWithNoVersionUndoesNoLaterOne`.

**Cost.** A script must give the version to narrow a restriction.
