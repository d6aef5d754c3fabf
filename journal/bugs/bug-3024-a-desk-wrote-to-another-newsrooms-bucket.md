# 3024: A desk wrote to another newsroom's bucket

**Found by** the outside test of the operator's tools. **It showed** so: the neighbour's restore was then refused as forged.

**Cause.** The mark was read from whichever archive answered first, and the log read none.

**Fix.** `archive.Guard` judges each archive by its own mark, before its first request and at each later reading of the mark. A foreign one, or a backup's copy, is down for parts and for the log. See [the decision](../archive-identity.md).

**Test.** `TestNothingChangesAnArchiveThatIsNotTheNewsrooms`, `TestADeskKeepsOutOfAnotherNewsroomsMirror`.

**Cost.** One more request to each archive at a start.
