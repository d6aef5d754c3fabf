# 3041: A piped `/fetch` that failed exited with 0, and `/save` then gave an older file

**Found by** the outside test of the clients. The editors had deleted the file on its way.

**Cause.** The run waited until nothing was being fetched, and took that for success.

**Fix.** It fails unless each file that it asked or waited for is here, or was removed by the script. `/save` says when a later file has the name, and a script stops if it could fetch that one.

**Test.** `TestAPipeSucceedsOnlyIfItsFileHasCome`.

**Cost.** `/fetch` and then `/quit` now exits with 1 if the file is still coming.
