# 3091: A document was deleted with no version

**Found by** the outside test of the newsroom's logic.

**Cause.** The desk supplied the present version for a request that had none.

**Fix.** It is a 428, as for a conversation.

**Test.** `TestAnExportIsSealedAndWhole`.

**Cost.** A script that left the version out, against the manual, must give it.
