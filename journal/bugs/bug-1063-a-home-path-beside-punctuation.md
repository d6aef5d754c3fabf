# 1063: a path in the home folder is sent if anything touches its front

**Found by** the outside test of the clients. A file that was dragged in straight after a colon gave the newsroom the user's name.

**Cause.** Only whole words of the shell were looked at.

**Fix.** The home folder's path is looked for anywhere in the line: plain, quoted, or as a URL has it.

**Test.** `TestTheHomeFolderIsFoundWhateverTouchesIt`.

**Cost.** A longer path or a link that happens to contain the same folders is held back too.

**What was tried.** Nothing else.
