# 1038: a pipe whose output cannot be written exits 0

**Found by** the outside test of the clients. With the output on a full disk, `/void` erased a reply unread.

**Cause.** `write` dropped every error but a broken pipe.

**Fix.** Any error in writing stops the program, and is its result. No line or answer is taken after it.

**Test.** `TestAScriptThatCannotPrintAReplyFailsAndKeepsIt`.

**Cost.** None.

**What was tried.** Nothing else.
