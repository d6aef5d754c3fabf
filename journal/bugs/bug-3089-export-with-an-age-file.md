# 3089: A whole export was called unopened if an editor's file ended in `.age`

**Found by** the outside test of the newsroom's logic.

**Cause.** `open` took the suffix to mean that the newsroom had sealed the file.

**Fix.** It reads `conversation.json` first, and leaves an editor's file as it was sent. So earlier exports open too.

**Test.** `TestAnEditorsFileStaysAsItWasSentWhateverItsName`.

**Cost.** None.
