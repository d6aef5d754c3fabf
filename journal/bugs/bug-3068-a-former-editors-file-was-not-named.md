# 3068: A file from a replaced key was said not to be hidden.

**Found by** the outside test of the newsroom's own logic. `/show` said "No reply is hidden.", and `/fetch` knew no such file.

**Cause.** Only a reply with no file had `Entry.Doubted`.

**Fix.** That has the file's name, and the source is told on request to ask for it again.

**Test.** `TestAFormerEditorsFileIsNamedOnRequest`.

**Cost.** The file still cannot be fetched, since its key is no longer trusted.
