# 3094: The text of a large reply to many was lost if the desk was away

**Found by** the outside test of the editors' screens.

**Cause.** With no word on the caller, the form was cut at a stranger's 8 KiB. The page of a failure also knew nothing of saved replies.

**Fix.** The program's port has its own secret, so it reads the whole form. A saved reply comes back too.

**Test.** `TestWithNoDeskASendingStopsAndFormsComeBack`.

**Cost.** None.
