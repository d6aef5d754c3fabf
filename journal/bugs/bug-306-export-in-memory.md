# Bug 306: an export took up to 40 times its text in memory

**How it showed.** 16 MiB of `<` took over 600 MiB.

**Cause.** Both accounts of the chat were made whole, in memory.

**Fix.** Each is written an entry at a time.

**Test.** `TestAnExportTakesLittleMemory`.

**Cost.** An export reads the history twice.

**Found by** the outside review of 2100203, where it looked at security and the newsroom.
