# 3204: one folder archive whose disk hung stopped all chat

**Found by** the outside test with real power cuts.

**How it showed.** With the mirror's file system frozen, no reply was confirmed until it thawed.

**Cause.** A folder's methods ignored their context, so no time limit ended them, and the archive never counted as down.

**Fix.** Every use of a folder, for the log or for documents, goes through `stall.Blocking`, which abandons it a second after its context ends. Later writes to that folder wait for an abandoned write, and later readings for a reading. So they keep their order, and threads do not pile up.

**Tests.** `TestACallThatHangsIsAbandonedAndKeepsItsTurn` and `TestAFolderThatHangsIsGivenUp`.

**Cost.** A goroutine for each use, and a copy of each object of the log. Chat waits 11 s before the archive counts as down.
